# standby-with-backup-cannot-reattach

**As it stands:** fixed. `attach` wanted the backup stopped, which a standby that gets no batches cannot commit. [backup-restores-half-seeded](backup-restores-half-seeded.md) has the cause, the fix and the test.
