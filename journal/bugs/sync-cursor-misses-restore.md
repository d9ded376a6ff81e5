# sync-cursor-misses-restore

**As it stands:** fixed. `changes` with a cursor alone missed a record, if a restore came between two pages of a sync. It also went on after an import of another cluster's rows.

**Found by** an independent reading of the guide, and the import by an independent test of the clients.

**How it showed.** The first page passes the old place of a record that was edited later, and the restore puts it back there.

**Cause.** That device passed the same cursor as one that began afresh after the restore: see [restore-rewinds-change-log](restore-rewinds-change-log.md).

**Fix.** `changes` gives out each restored change with a tag: its stamp is lowered by up to 1,535 versions, in a way that depends on the restore (`layers/src/records/restore_tag.rs`).
Among restored changes, it accepts only a cursor whose record has exactly the stamp that the tag hides, or [has been saved since](edit-refuses-restored-cursor.md) and which has the restore's mark. Any other gets `SyncAfresh`.

| not taken | why |
|---|---|
| To refuse every cursor from before a restore | A fresh sync of two pages could never end |
| A third field, or no cursor for `changes` | Programs store and rebuild the two fields |
| A tag that raises the stamp | A program of protocol 11 that got such a cursor would skip the rest of that commit. With a lower stamp it only repeats some changes |

**Test.** `a_cursor_alone_notices_a_restore_between_two_pages`, and the mutant `layers-untagged-cursor-accepted`.

**Cost.** A device whose cursor is older than the restored moment now syncs afresh too, as it did with `changes_since`: that is [restore-refuses-earlier-cursors](restore-refuses-earlier-cursors.md).
A restored change's `at` differs from that of `Slot::change`. A sync from a restored change takes one or two more round trips. Two restores have the same tag once in 16 million times.
