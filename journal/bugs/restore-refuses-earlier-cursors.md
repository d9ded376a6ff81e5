# restore-refuses-earlier-cursors

**As it stands:** open. After a restore, a cursor from before the restored moment gets `SyncAfresh`, although it could go on. It costs each device one whole sync, and gives no wrong answer.

**Found by** comparing the list of promises with that of 252a0406. L11 says that earlier cursors go on, and had been reworded to fit.

**Cause.** The fix of [sync-cursor-misses-restore](sync-cursor-misses-restore.md) refuses every cursor that was given out before the restore.
Two devices can pass the same one. The first synced before the backup was taken, and may go on. The second got it later, at the end of a page that had passed the old place of an edited record, and would miss that record.
A cursor does not say when it was given out, so `changes` must refuse both.

**Why it stays.** The two calls are the same bytes, and the restore has overwritten the edit that would tell them apart. So to answer the first with only the later changes is to answer the second wrongly.

| not taken | why |
|---|---|
| To let `changes_since` go on, which has the version of the last sync | L9 promises that it fails after any restore |
| To mark each cursor that is given out at the end of the change log, where it has passed nothing | In plain use, a change's `at` would no longer be its record's stamp. Cursors that exist have no mark |
| To answer both devices with the whole change log, and no error | That is the same whole sync. A device that keeps the higher of two cursors would get the first page for ever |

**Test.** `a_cursor_goes_on_after_a_restore_that_has_undone_nothing_that_it_has_seen` is expected to fail.
