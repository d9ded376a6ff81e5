# index-stale-after-two-saves

**As it stands:** fixed.

**How it showed.** `try_join(save(1, "first"), save(1, "second"))` committed, and the index had both words for good.

**Cause.** A save loaded the record and then wrote. Only the read of a versionstamped value stopped a second save, and a read sees just the writes from before its call.
So did these leave the indexes wrong: a delete beside a save; one id twice in `write`; a slot from another transaction, or `Slot::vacant` for a record that exists;
`read_your_writes: false`; a snapshot handle, or one without write conflicts; and `destroy` beside a save.

**Fix.** `Transaction::exclusively` gives a layer the attempt's *claims* under a lock, and a handle whose reads and writes conflict. A write claims the record's first row, and makes all its mutations,
in one such step. A second write fails, and writes nothing. `write`, which trusted the slots that it was given, is gone: `save_all` takes ids, and reads for itself.
It has a new name because a caller who did not await it would have lost its writes with only a warning.

**Why the tests missed it.** They ran only on `MemoryStore`, whose reads looked at the writes after they had waited. Now it reads as the client does, in that, in what a versionstamped key
makes unreadable, and in what a limited scan conflicts with. The simulator runs the same cases on the real client.

**Tests.** `two_saves_of_one_record_at_once_leave_no_stale_index_entry` on real processes, `layers/tests/layers/cases.rs` on both stores, and `no_option_lets_a_stale_index_entry_be_committed`.

**Cost.** A change of the API. Each write adds a conflict range, and a caller that has loaded a record reads it once more, from the transaction's cache. The speed was not measured.

**Found by a second reader.** [layer-call-overtaken](layer-call-overtaken.md). Otherwise it held: `incidents/layers/jumble.rs` overlaps random saves, deletes, batches, reindexing, `destroy` and pops,
within and between transactions, drops some halfway, retries, and draws the options and the release. It found nothing.
