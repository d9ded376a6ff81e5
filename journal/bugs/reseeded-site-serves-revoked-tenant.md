# reseeded-site-serves-revoked-tenant

**As it stands:** fixed for reads, snapshots and feeds. As a site's second seeding ended, a tenant that had been revoked meanwhile could read there for up to 250 ms.

**Found by** an independent test of tenants at two sites. After a failover, or a `standby detach`, a tenant was revoked and its prefix given to another. When the other site was attached again, the revoked tenant's local reader got all 100 of the new owner's rows. The test suspected the same of a standby that catches up after a cut, and a story confirmed that.

**Cause.** A node's lease bounds the age of its table by the clock. A standby's rows do not follow the clock: they leap ahead between two polls of the table.

**Fix.** At a site the table also ages by versions (`host/src/tenant_horizon.rs`). A standby shows a tenant no row more than a lease beyond the version at which it read the table. A table from a seeding, or from before the site's role began, covers no later version at all. Reads beyond that get `Behind`, which clients retry, and feeds wait. During a seeding each poll reads the whole table, since the stamp proves nothing then.

**Choices.** Serving no tenant during a seeding would keep its clients from learning where the primary is. Pausing the standby after each change of tenants could keep it from ever catching up.

**Cost.** Tenants' reads wait for the next poll, up to 250 ms, after a seeding, a switchover or a failover, and while a standby catches up. A cluster that was never paired is not affected.

**Left.** A watch has no horizon. In that quarter of a second it can tell whether a key differs from a value that the tenant names.

**Tests.** `a_site_that_is_seeded_again_shows_a_revoked_tenant_no_new_row`, `a_standby_that_catches_up_shows_a_revoked_tenant_no_new_row` and `a_standby_that_catches_up_feeds_a_revoked_tenant_no_new_row`, and the mutant `tenant-has-no-horizon`. No test reads a snapshot beyond the horizon.
