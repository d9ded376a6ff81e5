# cursor-survives-disk-rollback

**As it stands:** fixed. After all disks were put back, a device could go on from a cursor of the undone history.

**Found by** reading, while [cursor-survives-failover](cursor-survives-failover.md) was fixed.

**How it showed.** In the simulator, `changes_since` accepted the undone version once the cluster had reached that number again.

**Cause.** Such a cluster cannot tell its start from one after a power cut, and used the same versions again. A cursor is only a version.

**Fix.** Each [run](../runs.md) begins with a leap to twice the time of day, where a new cluster would begin (`host/src/history.rs`). Versions rise no faster than time, so no earlier run from the same disks has got there.
Versions that an import or a failover has put ahead go to [a higher line](rollback-leap-too-short.md). The versions between are a *gap*, and `ClusterState::gaps` lists them with those of failovers and forced recoveries.
The distributor [records each gap for good](switchover-forgets-forced-recovery.md). A proxy serves no client whose view is from before the run.

| not taken | why |
|---|---|
| A fixed leap | The undone run may have begun from the same batch, and leapt as far |
| A random leap | Half of the time the new run lies below the undone one, and reaches it later |
| The leap of a forced recovery | Twenty power cuts would take the versions past 2^53 |
| The run's name in the cursor | Programs keep bare versions |

**Test.** `disks_that_are_all_put_back_end_the_cursors_that_they_undo`, `a_tenants_undone_cursor_is_refused_long_after_the_logs_are_trimmed`, and the mutant `run-no-leap`.

**Cost.** After a power cut, versions leap by the last run's age and twice the outage. A cluster that is ahead of the time of day leaps by up to two years, once. Transactions from before the cut are too old. No format or message changes.

**Limits.** It begins with `upgrade finalize`. It rests on the controllers' clocks differing by less than the time between the two runs.
An original that goes on beside its clone reaches the clone's versions in the end, and [no fix for that exists](feed-position-reached-again.md).
