# stranger-takes-snapshots

**As it stands:** fixed. At a stopped site, a certificate whose name was never a tenant's could take four of the six unnamed snapshots. It read no row.

**Found by** an independent test of the fixes for standbys, on real processes. It came with the fix of [other-sites-file-misleads-tenant](other-sites-file-misleads-tenant.md).

**Cause.** Such a name is let in as a tenant without prefixes, and a snapshot takes no right to its keys.

**Fix.** A tenant that may read nothing is refused every request that lists or changes snapshots.

**Test.** `a_stopped_site_takes_no_snapshot_for_a_name_that_is_no_tenant`.
