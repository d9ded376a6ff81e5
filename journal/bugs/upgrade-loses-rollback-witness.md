# upgrade-loses-rollback-witness

**As it stands:** open. In a cluster whose recovery was ever forced, logs that go back in time during the upgrade from protocol 9 or 10 are not noticed.

**Found by** reading, when stores got their headers. It has not been reproduced.

**Cause.** An adopted store of such a cluster reports no position until it has been compared with the logs. So for one recovery it is no witness against them (X19).

**A fix** would read the earlier releases' `inherited-…` files, and keep their rules: see [adoption](../store-identity.md#adoption). It has not been tried, and there is no test.
