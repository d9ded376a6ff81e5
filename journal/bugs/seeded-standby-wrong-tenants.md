# seeded-standby-wrong-tenants

**As it stands:** fixed. A standby that was seeded while a tenant changed went on enforcing a table that it did not have.

**Found by** an independent test of the standby, on real processes.

**How it showed.** After a switchover, a revoked tenant wrote, and a valid one was refused.

**Cause.** Nodes read the table only when its stamp changes. The stamp was mirrored at once, and the other rows came with the last page.

**Fix.** They also read it when the site's record changes, as it does when the seeding ends.

**Test.** None in the suite yet.

**Cost.** None.
