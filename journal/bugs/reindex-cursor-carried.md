# reindex-cursor-carried

**As it stands:** fixed. `reindex` refuses a cursor from another process, type of record or store.

**How it showed.** A second reader of [index-stale-after-change](index-stale-after-change.md) saw it by reading. One release began `reindex` over records of 3cd6cf4, and one with other indexes went on from its cursor.
A record was then deleted, and a query still found it under "Milk".

**Cause.** A pass first goes through the indexes, and keeps those entries of a record without a list that the definitions call for. Then it gives each record its list, and trusts that no other entry is left.
The second release's list lacked what the first had kept. It also skipped the records that the first had saved, and said that it was done.

**Fix.** Definitions are code, and cannot be compared. But those of one type in one process stay the same, so the cursor begins with a hash of the process, the type and the store (`layers/src/records/progress.rs`).

**Options not taken.** A last sweep of the indexes would clear the entries only if the pass is finished. To begin again in silence would never end, if each step ran in a new process.
A version that the application declares fails when somebody forgets to raise it.

**Tests.** `a_cursor_that_is_carried_to_other_definitions_leaves_no_stale_entry` and `a_cursor_is_good_for_any_handle_of_its_store_and_for_no_other_store`, on both stores. Both failed before, the first with the stale entry.
They run in one process, and tell the releases apart by type. No earlier test changed the definitions within a pass.

**Cost.** A program that keeps its cursor over a restart is refused, even if nothing has changed, and must read the store from the beginning. Nothing that is stored changes.
One whole pass clears any entries that this bug has left.

**Second reader.** `no_interleaving_leaves_a_stale_entry` interleaves two releases' saves, deletes and passes, with unknown outcomes and crashes, over records that have no list and stale entries. It passed 40,000 cases, on the store in memory.
**One hole, fixed:** the hash was of the type's name, which two types can share, as those of two versions of one crate do. It is now of the type's id, so `reindex` asks for `R: 'static`.
`a_cursor_is_refused_by_another_type_of_the_same_name` failed before.

**Another second reader** read that fix, and found nothing.
