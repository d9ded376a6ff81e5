# backup-stop-too-soon

**As it stands:** fixed. `stop` waits for as long as the backup advances. After 20 s without any advance it fails, says why, and leaves the backup running. `--now` stops it anyway.

**How it showed.** With the store away for seven seconds, `stop` exited with 0 at once, and a restore lacked a commit that had been acknowledged 4 s earlier.
During a first snapshot it exited with 0 after 20 s, and the backup could restore nothing. Both times there was only a warning.

**Cause.** The command stopped the job whatever its wait had ended with: the present, any trouble, or a fixed deadline.

**Sibling.** `start` reported success if no worker ever answered, and took an earlier run's `snapshot_bytes` for an answer. Now it clears that field, a worker reports 0 bytes
while a snapshot is needed, and silence is an error.

**Test.** `a_stop_waits_for_the_present_or_fails_and_leaves_the_backup_running`, on real processes. The earlier tests, and the fault harness, stopped only a backup that was healthy.

**Cost.** `stop` takes as long as a first snapshot does. Scripts that relied on its stopping regardless need `--now`.

**Found by a second reader.** `start` with an older copy of the backup reported success although no node could reach it: the command took the copy's windows, which it had put in itself, for a worker's answer.
Test: `start_fails_for_an_older_copy_that_the_nodes_cannot_reach`.
