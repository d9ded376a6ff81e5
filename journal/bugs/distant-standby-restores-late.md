# distant-standby-restores-late

**As it stands:** fixed, and never released. From the backup of a standby that had lagged from that backup's start until a failover, `restore --time` had all the commits of later times too.

**Found by** an independent test of the operator's tools, on real processes, with a round trip of 450 ms. The fix of [standby-backup-restores-early](standby-backup-restores-early.md) caused it.

**Cause.** The first reading of the clock came after the failover's leap. Earlier times were counted back from it, into the versions that had been leapt over.

**Fix.** Nothing is counted back from a first reading that may follow a leap (`backup/src/clock.rs`). Earlier times are refused, and a version over 15 s before it is given no time.

**Test.** `a_standby_that_lagged_until_it_failed_over_gives_no_later_version_for_an_earlier_time`, and the mutant `backup-counts-back-over-leap`.

**Cost.** Times before a backup's first reading are refused even if there was no leap.
