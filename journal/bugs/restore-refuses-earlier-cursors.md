# restore-refuses-earlier-cursors

**As it stands:** open. After a restore, a cursor from before the restored moment gets `SyncAfresh`, although it could go on. It costs each device one whole sync, and gives no wrong answer.

**Found by** comparing the list of promises with that of 252a0406. L11 says that earlier cursors go on, and had been reworded to fit.

**Cause.** The fix of [sync-cursor-misses-restore](sync-cursor-misses-restore.md) refuses every cursor that was given out before the restore.
Two devices can pass the same one. The first synced before the backup was taken, and may go on. The second got it later, at the end of a page that had passed the old place of an edited record, and would miss that record.
A cursor does not say when it was given out, so `changes` must refuse both.

**What is left to try.** `changes_since` has the version of the last sync, and could let a device go on whose sync was before the restored moment. L9 promises that it fails after any restore, so that would be a new call.

**Test.** `a_device_that_has_synced_past_a_restore_is_told_to_sync_afresh` shows the refusal, with its cursor `before`.
