# sync-cursor-misses-restore

**As it stands:** partly fixed. The guide's example missed a record if a restore came between two pages of a sync. `changes` with a cursor alone still does.

**Found by** an independent reading of the guide.

**How it showed.** The first page passes the old place of a record that was edited later, and the restore puts it back there.

**Cause.** That device passes the same cursor as one that began afresh after the restore: see [restore-rewinds-change-log](restore-rewinds-change-log.md).

**Fix.** The example uses `changes_since`. Two ways to make `changes` safe were weighed. If it refused every cursor from before a restore, a fresh sync of two pages could never end.
A mark in the cursor has no room, since programs store and rebuild its two fields. What is left is to take the cursor from `changes`, which breaks every program that calls it.

**Test.** `a_cursor_alone_notices_a_restore_between_two_pages`, which is expected to fail.
