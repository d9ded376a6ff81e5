# expire-breaks-running-restore

**As it stands:** fixed. An expiry deleted the snapshot of an unfinished restore, whose keys stayed cleared and locked.

**Found by** an independent test of restores.

**Cause.** It spared the restore's version, which a snapshot that was listed later covered too. It also read the restores only before its prompt.

**Fix.** `oldest_needed` goes by the restore's own snapshot, and is asked again after the prompt.

**Test.** `an_expiry_must_keep_a_restores_snapshot_and_not_only_its_version`.

**Cost.** None.
