# standby-backup-restores-early

**As it stands:** fixed. From the backup of a standby that lagged, `restore --time` was early by that lag, and said nothing.

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Behind a link of 1 MB/s, a restore lacked up to 404 commits, acknowledged up to 10 s before its time.

**Cause.** A reading of the clock paired the version that the standby had reached with the present time.

**Fix.** A standby that is over 0.2 s behind, or does not know, takes no readings (`server/src/backup/clock.rs`). Its versions are the primary's, so the readings on both sides of that stretch give the times within it, or else leave them in doubt.
To subtract the lag was the other option. But it is measured only five times a second, to within a batch, so nearly every reading would be a break.

**Test.** `a_time_at_which_a_standby_lagged_gives_all_that_was_committed_by_then`, and the mutant `backup-reads-clock-while-lagging`.

**Cost.** At a standby, a time can be early by 0.2 s more, and one within a stretch of lag can be refused. One that always lags by more restores only by version, and `expire --keep` counts none of that time.
