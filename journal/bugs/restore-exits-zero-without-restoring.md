# restore-exits-zero-without-restoring

**As it stands:** open. After an interrupted `restore --overwrite`, the next only reports the first one's end and succeeds, even if the keys have been cleared and the backup has moved on.

**Found by** an independent test of the fixes of backups and histories.

**Cause.** A request for the newest version matches a finished restore of any version.
