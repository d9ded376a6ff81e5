# backup-taken-by-clone

**As it stands:** fixed. A cluster adds nothing to a backup that another has written to since they parted, and `backup status` says so.

**How it showed.** Copies of the folders ran for eight seconds at other addresses. The original then went on from the copy's manifest, and a restore had rows of both.

**Cause.** A worker took any manifest, once it had counted its epoch up far enough.

**Fix.** A worker commits its epoch and the present version under `\xff/backup/announced` before it stores a manifest (`server/src/backup/ownership.rs`). It goes on only from a manifest that lies within such an announcement.
Epochs rise by random steps, and a running worker looks for a higher one every ten seconds. Manifests of an earlier release are taken as before, also after a rollback.

A copy that starts while the original is off cannot be told from the original at new addresses, and does go on with the backup. That backup is then the copy's, exactly, and the original needs a new one.

**Wrong guess.** The founding's id in the manifest would change its format, and would not do: a copy is a rightful successor of the founding, although the original has gone on since.

**Tests.** `a_cluster_does_not_go_on_with_a_backup_that_its_clone_has_written_to`, `a_clone_does_not_take_a_backup_that_has_gone_on_since_it_was_copied`. No test had two clusters on one store.

**Cost.** One more small commit a second, and a new system key, which 3cd6cf4 ignores. No manifest is stored while the cluster cannot commit, so a disaster can cost up to a second more of the backup.

**Found by a second reader.** A copy that was started by `force-recover` took the running original's manifest for a dropped history's, and so took its backup away.
A worker now watches such a manifest first. If it grows twice in ten seconds, the worker leaves that backup alone for good. A real forced recovery mends its backup five seconds later for that.
Test: `a_forced_clone_does_not_take_the_backup_of_a_cluster_that_runs`.

**The limit.** While the original is off, the copy's disks, its commands and the store are exactly as if the original had moved, or lost its disks. A cluster that has moved must go on with its backup, so the copy does too.
Every version in the backup still restores a state that one history had, the original's up to the copy and the copy's after it, and the original's `backup status` says that it needs a new one.
A history that is [read out](../foundings.md#which-founding-serves) is known to be no move, and never writes to its parent's backup: `a_superseded_history_is_read_out_and_takes_neither_newcomers_nor_the_backup`.
