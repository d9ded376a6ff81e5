# was-dropped-forgets-leap

**As it stands:** open. `was_dropped` misses versions to which a lost primary had leapt, once its successor has a new standby and leaps past them.

**Found by** reading, in the fix of [failover-misses-leapt-versions](failover-misses-leapt-versions.md). It takes a leap of over nine years while the link is down.

**Cause.** A leap is listed as dropped only until a standby is attached.

**Why it stays.** Each entry in that list counts as a failover. A standby that took over before it had heard of one would be its primary's rival, and both would stop. Leaps need a list of their own in the stored record. That has not been tried.

**Test.** `a_version_to_which_a_lost_primary_had_leapt_stays_dropped_beside_a_new_standby` is expected to fail.
