# revocation-misses-standby

**As it stands:** fixed. A revocation was confirmed although the standby did not have it.

**Found by** an independent test of the standby, on real processes.

**How it showed.** With the link down, the tenant read on at the standby, and wrote after a failover.

**Cause.** The commands asked only their own site.

**Fix.** They wait for the version to reach the standby, ask its nodes too, and fail otherwise. Between a failover and the next attach, a change succeeds and says that the old site lacks it, and `tenant confirm` fails.

**Test.** `a_revocation_is_confirmed_only_once_the_standby_has_it`.

**Cost.** Such a command fails while the standby is away or being seeded. The rights are saved all the same.
