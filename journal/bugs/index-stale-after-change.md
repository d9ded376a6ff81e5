# index-stale-after-change

**As it stands:** fixed. `recount` mends the counters and parts that a double save of 3cd6cf4 left, which `reindex` does not. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** With words now indexed in lower case, deleting "Milk" left its entry. With an index added, a save wrote no entry if the value had not changed.

**Cause.** The old entries were worked out from the old record with the *present* `Record::index`.

**Fix.** Each record is stored with the list of the entries that were written for it, and a write moves from that list to the new one. A record of 3cd6cf4 has no list, so its first write searches the
store's indexes for its id. Beyond 5 MiB that could outlast the transaction, so the write is refused, and names `reindex`. That goes through a store in pages, clears the entries that
belong to no record, and saves again each record whose list is missing or is not what the present definitions call for.

**Options not taken.** A version of the definitions, declared by the application, fails when somebody forgets to raise it. A list in a row of its own would let builds of 3cd6cf4 go on reading,
but also writing, and so leaving stale entries. It would also cost a read and a mutation more for each save.

**Tests.** `a_record_that_is_saved_after_an_index_was_added_is_in_that_index` and `a_record_that_is_deleted_after_an_index_was_changed_leaves_no_entry` on real processes. On both stores: two releases side by side, records without a list,
and `reindex`. No earlier test had two definitions.

**Cost.** The format of records. **A program built with the layers of 3cd6cf4 fails on a record that this build has saved** (by reading: it says that bytes are missing), so all programs that use one store
are upgraded together, and cannot go back. A record grows by its index values and three bytes or so for each. A large store of 3cd6cf4 takes no writes of its old records until it is reindexed, which counts as a change of each record.

**Found by a second reader.** `reindex` saved again the records of a store that its own transaction had destroyed, if its reads did not see that, as without `read_your_writes`. Now it writes nothing there
(`no_option_lets_reindexing_bring_back_a_store_that_is_destroyed`, which failed before).

The record store of 3cd6cf4 was compiled beside this one, and both raced on one `MemoryStore`, with `reindex` and nested index values: 2,999 seeds, 84,203 commits, and an audit after every three transactions. All audits passed.
The old code failed 13,165 calls, the first with "record 3 has 9990 of its 4294977286 bytes". By reading: `reindex` does not mend the counters, nor clear the leftover parts, of a double save by an old build. `audit` reports them.

**Found by another reader.** A cursor that was carried to other definitions left stale entries: [reindex-cursor-carried](reindex-cursor-carried.md).

**The remainder, closed.** `recount` follows the change log to its end, with each record's share of the counters in memory. At the end that is one snapshot's total, whatever writers do, and it adds the difference.
A mark in the store tells it of a `destroy` or a second recount. A sum carried in `reindex`'s cursor was rejected: any save behind the cursor voids it. Test: `recounting_mends_what_a_double_save_of_an_earlier_build_left`.
