# upgraded-tenants-feed-shows-import

**As it stands:** fixed. A tenant's feed that had begun at nodes of protocol 11 gave positions at which its keys were cleared and not yet imported, even after the upgrade.

**Found by** an independent test of the changes to cursors, feeds and holds, on real processes.

**Cause.** A feed skips reading the notices of restores if its view shows no lock, unless it is a tenant's, whose view never does. The client took itself for no tenant if its last read of the notices had no list of readable ranges. Nodes of protocol 11 send that list to nobody, and the feed never read the notices again.

**Fix.** A missing list counts only if the cluster was known to be finalized at protocol 12 before that read (`Known::is_no_tenant`).

**Cost.** Until then, every feed reads the notices after each cleared range, as a tenant's does.

**Test.** `only_nodes_of_protocol_12_show_that_a_client_is_no_tenant`. The simulator has no nodes that leave the list out.
