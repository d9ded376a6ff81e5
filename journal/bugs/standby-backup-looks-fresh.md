# standby-backup-looks-fresh

**As it stands:** fixed. At a standby that had stopped following, `backup status` went on saying that the backup was 3 s old.

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** The lag was measured by the standby's own versions, which stand still.

**Fix.** `backup status` adds the standby's lag, or reports trouble if the standby does not know that (`backup/src/job.rs`).

**Test.** `the_backup_of_a_standby_that_gets_nothing_falls_behind`.

**Cost.** One more request, at a standby.
