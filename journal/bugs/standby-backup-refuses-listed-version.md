# standby-backup-refuses-listed-version

**As it stands:** fixed. If a standby's snapshot fell within an unfinished import, `restore` refused versions that `verify` listed.

**Found by** an independent test of the fixes of backups and histories.

**Cause.** The standby [had no lock](import-lock-not-mirrored.md), so its snapshot read the keys half written.

**Fix.** It has the lock, and its snapshot waits for that as a primary's does.

**Test.** `a_standbys_backup_restores_a_version_from_within_an_import`.
