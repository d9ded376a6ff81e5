# resumed-backup-has-no-hold

**As it stands:** fixed. A backup that was resumed while its store was down got a gap after 30 seconds.

**Found by** an independent test of backups.

**Cause.** `stop` removes the hold, and the next came only with the first stored manifest.

**Fix.** The transaction in which a leader takes its epoch places the hold if there is none.

**Test.** `a_resumed_backup_holds_the_logs_although_its_store_is_down_from_the_start`.

**Cost.** None.
