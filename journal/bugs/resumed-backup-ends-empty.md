# resumed-backup-ends-empty

**As it stands:** fixed. A backup that was resumed after a restore of all keys ended just after that restore's clear, so its newest version had no rows. [backup-has-half-restored-keys](backup-has-half-restored-keys.md) has the cause, the fix and the test.
