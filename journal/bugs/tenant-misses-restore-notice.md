# tenant-misses-restore-notice

**As it stands:** fixed. A running tenant never heard of an import into keys that it was granted afterwards.

**Found by** an independent test of clients and layers.

**How it showed.** The store had notes 1 to 3, and the device only 3.

**Cause.** Servers leave out the notices of keys that a tenant may not read, and the client never read that stretch again.

**Fix.** The same reply now lists the ranges that it was cut to. The client trusts its notices only for those, and reads all again when they change.

**Test.** `a_tenant_hears_of_a_restore_from_before_it_was_granted_the_keys`.

**Cost.** One more row in each of a tenant's reads of the notices. Nodes of protocol 11 do not send it.
