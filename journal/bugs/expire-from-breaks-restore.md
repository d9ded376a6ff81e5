# expire-from-breaks-restore

**As it stands:** partly fixed. An expiry with `--from`, or at another cluster, could delete the files of a running restore. It still can if the restore may not write to the backup's store.

**Found by** reading.

**Cause.** Only the restore's own cluster knew of it.

**Fix.** A restore leaves a mark in `restoring/`, which every expiry heeds. Before it clears any key, it checks that its snapshot has not expired meanwhile. A mark lapses once the backup has gone on for a week, so that a cluster which is destroyed in a drill does not stop expiry for good.

**Why the rest has no fix.** Take two runs, one with a restore that can only read and one without. The store has the same bytes in both, and an expiry that knows no cluster sees nothing else. It must delete in the second, so it does in the first.
The restore then stops and names the files, and never reports success.
Since it may have cleared live rows by then, the command first tries to leave a mark, and asks if it cannot and the keys have rows. It does not notice nodes that have fewer rights than itself.

| not taken | why |
|---|---|
| Refusing a restore that can leave no mark | It would end restores from read-only copies, and with read-only credentials |
| Deleting only some time after the expiry | A restore can be held up for any time, and `expire` would free nothing |
| Copying every file before the keys are cleared | It takes room for the data twice over |

**Tests.** `a_restore_that_can_leave_no_mark_asks_before_it_clears_keys`, `an_expiry_that_knows_no_cluster_spares_a_running_restore`, and the mutant `backup-expiry-ignores-marks`. `an_expiry_spares_a_restore_that_could_leave_no_mark` is expected to fail.
