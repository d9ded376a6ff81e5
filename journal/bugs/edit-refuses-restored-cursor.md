# edit-refuses-restored-cursor

**As it stands:** fixed. A cursor from after an import got `SyncAfresh` once its own record was saved again.

**Found by** an independent test of the fixes for cursors and restores, on real processes.

**Cause.** The [tag](sync-cursor-misses-restore.md) of a restored change could be checked only against the record's stamp, which a save replaces.

**Fix.** The tag can now be read from the cursor alone (`layers/src/records/restore_tag.rs`). The stamp's index moves into its version, and a mark of the restore takes its place.
While the record is unchanged, the whole tag is checked, as before. Once it has been saved, the mark is enough, and the sync goes on from the lowered stamp.

| not taken | why |
|---|---|
| To round stamps down to a value that the restore picks | Changes would lose their order, and programs may compare cursors |
| To give only the last restored change a stamp from after the restore | An edit between two pages would still be refused |
| To have each save keep the restored stamp | Every writer would have to read the notices, and store a new kind of row |

**Test.** `an_edit_of_a_cursors_own_record_ends_it_only_if_it_is_from_before_the_restore`.

**Cost.** Such a device gets again the restored changes of up to 1.5 ms before its cursor. If its record has been saved since, a cursor that was tagged by another restore passes once in 32,767 times.
