# standby-backup-refuses-listed-version

**As it stands:** open. If a standby's snapshot falls within an unfinished import, `restore` refuses versions that `verify` lists.

**Found by** an independent test of the fixes of backups and histories.

**Cause.** The plan does not fall back to an earlier snapshot.
