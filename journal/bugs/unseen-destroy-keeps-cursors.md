# unseen-destroy-keeps-cursors

**As it stands:** fixed. A tenant's devices kept the records of a store that was destroyed with an enclosing one, if the tenant may not read that one. So did any device that synced at a snapshot of the inner store's prefix.

**Found by** independent tests of the clients, on real processes.

**Cause.** `destroy` marks [only its own store](enclosing-destroy-keeps-cursors.md), and `get_if_allowed` took a mark that is denied, locked or outside a snapshot for none.

**Fix.** If no change lies behind a cursor and some mark is hidden, the store's own rows must show that it is older than the device's last sync. Otherwise the answer is `SyncAfresh`.

- Each save lowers the row `(4, 4, "since")`, by `Min`, to the old stamp of its record, or for a new record to its read version. A later `destroy` would have removed that record, or conflicts with the save. So a store of an earlier release has the row from its first edit.
- A transaction that destroys an enclosing store and then saves has a read version from before the `destroy`. It writes the inner store's own mark instead.
- The store's own mark is proof too, since a later `destroy` would have removed it.

**Not taken.** To refuse whenever a mark is hidden. One always is for a tenant, so its devices would sync afresh after each edit of a store with one record.

**Cost.** One more mutation in each save: Quillbox's now have 14.3, for 13.3. What that does to its rate has not been measured. `audit` lets the row be absent, and otherwise checks that it is no later than the last change.
A tenant's `Cursor::through` gets `SyncAfresh` in a store that had never held a record at that version, and a cursor gets it if only protocol 11 has saved there and all records have changed since.
[In both](tenants-needless-sync-afresh.md), to sync afresh fetches the same changes as to go on would.

**Tests.** `a_tenants_cursor_ends_with_an_enclosing_store_that_it_may_not_read`, `a_sync_at_a_snapshot_notices_the_destruction_of_a_store_around_its_prefix`, and against needless refusals `a_tenants_cursor_outlives_the_edit_of_all_records_behind_it`. The mutant `layers-hidden-mark-taken-for-none`.
