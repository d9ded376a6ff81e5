# tenants-needless-sync-afresh

**As it stands:** partly fixed. A tenant's device, or one that syncs at a snapshot of the store's prefix, can get `SyncAfresh` although nothing was destroyed.

**Found by** an independent test of the changes to cursors, feeds and holds, on real processes.

**Cause.** Since [unseen-destroy-keeps-cursors](unseen-destroy-keeps-cursors.md), a store with no change behind the cursor must show by its row `since` that it is older than the device's last sync.

| case | now |
|---|---|
| A store of an earlier release is imported, and the records of a device's first page are edited. `since` is a record's stamp, and the restore's tag lowers the cursor below it | Fixed. A cursor with that tag was given out after the restore, so the store need only have lasted since then |
| An empty store, with `Cursor::through`: every sync until its first save | Open. All that the reader may read is the same as after an enclosing store's `destroy`, and such a cursor does not say whether its device has records |
| Only programs of protocol 11 have saved there, and have edited all records behind the cursor | Open. They write no `since`, and the rows are the same as if they had filled the store anew after a `destroy` |

To accept either open case would bring back the wrong answer. In both, to sync afresh fetches the same changes as to go on would.

**Tests.** `a_tenants_cursor_in_an_imported_store_outlives_an_edit_but_no_destruction`. `a_tenants_cursor_goes_on_in_an_empty_store_and_in_one_of_an_earlier_release` is expected to fail.
