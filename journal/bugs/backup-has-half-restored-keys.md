# backup-has-half-restored-keys

**As it stands:** fixed. A backup that ran during a restore offered the versions in between, and restoring one gave rows that no application could have read.

**Found by** an independent record of clients' requests. The guide had it as a caveat.

**Cause.** A restore's clear and rows go through the logs like any commit.

**Fix.** The leader reads the notices of restores at each checkpoint, and the manifest lists each stretch in which some keys were locked (`backup/src/locked.rs`). For a version within one, those keys get the log only up to its start.
So they are as applications last saw them, and all other keys are as of that version.

Refusing such versions was not chosen. One small restore that was cut short would then keep a backup from restoring anything newer, for days.
The danger of this design is a stretch that never ends, which would hide later commits. So a stretch stays open only while the cluster state has its lock, or a standby follows the same primary.
A standby's snapshot can read half-imported keys. A version that would need such a file is refused.

**Test.** `a_version_from_within_an_import_has_its_keys_as_they_were_before` and `a_backup_has_what_was_written_after_a_lock_was_lost`, with the mutants `backup-replays-locked-keys` and `backup-keeps-a-lost-lock`.

**Cost.** Format 3 of the manifest, which is written once the upgrade is finalized and there is a stretch or a tenant to list. Earlier releases cannot read it. Stretches from before then stay unmarked.
