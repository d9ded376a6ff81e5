# restore-exits-zero-without-restoring

**As it stands:** fixed. After an interrupted `restore --overwrite`, the next only reported the first one's end and succeeded, even if the keys had been cleared and the backup had moved on.

**Found by** an independent test of the fixes of backups and histories.

**Cause.** A request matched a finished restore, whatever had happened since.

**Fix.** The command succeeds for the earlier restore only if it would choose the same version, and a feed shows that the keys are unchanged. Otherwise it restores anew, which with `--overwrite` takes consent. To refuse just once was rejected: a script that tries until it succeeds would erase later commits.

**Cost.** Such a script needs `--yes` after an interruption, also if the logs no longer reach back to the restore.

**Test.** `a_restore_that_finished_unseen_passes_for_the_next_only_while_its_keys_are_unchanged`.
