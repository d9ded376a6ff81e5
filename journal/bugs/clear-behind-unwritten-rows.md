# clear-behind-unwritten-rows

**As it stands:** fixed. Clears make room, by range or key by key, also behind a full window and between rows that are not written yet. It was what was left of [load-passes-reserve](load-passes-reserve.md).

**How it shows.** Something other than Ledgerline takes the room that storage needed for commits which were already admitted. Storage then reports a full disk, and a clear of rows that it has written earlier did not help.
Nor did any clear once its window was full, since it then applies nothing. Nothing is lost. It goes on once space is freed, or nodes are added to which its shards can move.
Commits do not wait for one or two full replicas, so a fast load can fill their disks too: the scenario `loaded apart=False` [does](full-disk-keeps-garbage.md), and may fail by this.

**Cause.** The persister writes segments in order, and tries the oldest for ever. The clear is in a later one.

**What is fixed.** After a write has failed for want of room, the later segments that are due are merged into it, if that makes it smaller ([`merged.rs`](../../crates/storage/src/store/merged.rs)).
So rows that have been cleared since, or whose shard has moved away, need no room. It is one atomic write, whose manifest is that of the last segment, and no format changes.

A range clear of older rows is written early ([`early_clears.rs`](../../crates/storage/src/store/early_clears.rs)). The segments that are due are merged, and a first write has only the cleared ranges, exactly as the whole write will leave them.
Its manifest keeps the position, and makes each range a snapshot at the last segment's version, like a copied chunk. So after a crash, older reads of it are refused and older mutations skipped. Dropped ranges go the same way.
Ranges that have been given over 16 kB since their clear come last, since those rows go along. Before each later attempt, the engine then has three seconds to collect, and what it has done is made durable. No format changes.

Such a range need not be one clear. It is a *span* of neighbouring clears, of ranges or of single keys, that is given at most 16 kB in all. The 64 spans that take most rows from the sample of sizes go first.
A span may have untouched rows in it. By reading, a forced recovery that ends before its snapshot seals those too.

Behind a full window, a second cursor reads on in the logs ([`look_ahead.rs`](../../crates/storage/src/look_ahead.rs)). It keeps the 64 largest ranges that some batch leaves empty, until they free a sixteenth of the window's budget.
Each is written as an empty snapshot at that batch's version, and the server starts again from its disk, so the window need not forget anything. Keys that the same batch writes after the clear are left out.
A snapshot one version earlier would spare that, and would answer a read at exactly that version wrongly. The search stops at a write-off.

**Cost.** While it is stuck, storage counts the rows of its window each time that another segment is due. A merged write may have all the deletes of the window at once.
After an early clear, all that was due must fit in one write, which is a window at most. That is tried every four seconds, and not every second.

**Small clears behind a full window** cannot each be a range of the manifest. So the server *catches up* on whole ranges ([`catch_up`](../../crates/storage/src/catch_up/mod.rs)).
The search also reads the disk's sample of sizes, and finds the runs of keys that the stream makes smaller. For a slice of those at a time, the logs are read from the disk's position to one batch, and the net effect is written as a snapshot at that batch.
New rows and atomic operations go along, so the ranges stay few. The first write has 16 kB of rows, and the amount doubles while writes succeed. No format changes.
A slice takes a segment's memory, and a pass over the logs. The server answers no read for up to 30 s and one slice, but with a full window it was too far behind to answer current ones.

We first did this only behind a full window. Then the story of thousands of clears stayed stuck: once enough ranges were ahead, the rest of the stream fitted into the window, and the 64 spans of an early clear had more rows than the disk had room for.
So a server whose window has room catches up too, once it has been stuck for 10 s and the clears are 30 s old.

| also considered | why not |
|---|---|
| [Joining clears into spans in which no key remains written](../patches/small-clears-ahead.patch) | It cannot help clears that lie between unwritten rows, which is what a load at random leaves. It also searched beside the persister, from a manifest that could be stale |
| A version in the manifest below which nothing is read, with cleared keys deleted at once | A new format, and a forced recovery before that version would cost the whole store. Rows that are cleared later would still need room first |

**A livelock** hid behind it. A failed write undoes the unsynced ones before it, so the server started again each second from the same position, and never stayed to look ahead.
It now syncs every segment of its first window. One sync for each start would also end it, but with a start for each segment.

**Limits.** Nothing is written on a disk that has no room even for the clears. Those that early clears cannot take must come to a sixteenth of the window, and small ones do not help in a range that a restore has since ingested.
Rows that are overwritten by smaller ones are not taken for cleared.

**Tests.** `a_clear_frees_storage_that_has_no_room_for_the_rows_before_it` failed before. `merged_segments_leave_the_engine_as_they_would_one_by_one` is new, and the simulator provokes merging. All that is on the model engine.
`merged_segments_leave_rocksdb_as_they_leave_the_model_one_by_one` has merged writes on the real one, with value files and restarts, though not on a full disk.
`a_clear_of_older_rows_makes_room_for_those_that_wait` was expected to fail. Another story cuts the power between the two writes, and `after_an_early_clear_and_a_restart_no_read_gets_another_versions_value` has the mutant `storage-early-clear-keeps-old-version`.
On real processes, the scenario `unwritten` leaves 8 MiB to a storage disk with 96 MB of rows, writes 32 MB, and clears the older ones. At de3fcf10 the server was still stuck after a minute. Now it went on after 16 s, and after 23 s with `restart=True`, which kills it meanwhile.
`a_clear_frees_storage_whose_window_is_full` was expected to fail. `a_clear_ahead_of_a_full_window_loses_nothing_and_repeats_nothing` has the mutant `storage-clear-ahead-ignores-its-batch`. Looking ahead has run only on the model engine, and has had no second reader.
`clears_of_single_keys_make_room_for_the_rows_that_wait` and `a_large_clear_does_not_wait_behind_small_ones` failed before spans, which have likewise run only in the simulator, and have had no second reader.
Four stories overfill a server with small clears behind it: single keys, ranges in a chunked commit, thousands between unwritten rows, and with power cuts. A fifth has the livelock.
A property test checks the net effect against a model, and has the mutant `storage-catch-up-repeats-mutations`. A second reader found nothing in catching up.
`an_owner_that_catches_up_on_a_full_disk_does_not_skip_an_ingestion` has it meet a restore's records, and has the mutant `storage-catch-up-skips-ingestion`. In `a_store_that_has_caught_up_on_a_full_disk_does_not_serve_what_a_forced_recovery_dropped`, only the caught-up range is of the dropped history. Neither found a bug.
On real processes of 256 MiB, a variant of `unwritten` cleared nine tenths of 192 MB key by key, behind 80 MB of rows that had no room. In one run, the server went on after 10 s, with the right rows.
The simulator was patched for a while to catch up on all keys at random writes, in tiny slices. 200 seeds had 2,798 such writes and no wrong answer. Two lost a snapshot, untraced: a range that is ahead of a snapshot's version is left out of it, and a full disk gives snapshots up anyway.

**Second reader,** of merging. Read only: a chunk that takes over a drop while segments are being merged, a failed write that had reached the disk, and what RocksDB's writer does with a merged batch. Nothing was found.

**Second reader,** of early clears. No wrong read or lost row was found. The fix had a gap: if the rows that waited had themselves followed a clear of their range, they were part of the early write, which then never fitted.
`a_clear_of_older_rows_makes_room_for_those_that_replace_a_range` failed before such ranges came last.
- The simulator was patched for a while to let segments pile up, fail writes before and after they reached the disk, and restart storage between the two writes. 1,500 seeds and 40 wide ones passed, 640 of them with that change.
  The 1,500 had 5,950 early writes and 2,548 such restarts, beside their usual faults. With the rows left out of the early write, 4 of 59 seeds failed.
  But 400 seeds did not notice the mutant, so reads at the versions between rest on its unit test.
- On real processes, a server was killed between the two writes and went back to 3cd6cf4, with the other replicas down. It served the right rows and counters, inside the range and outside.
- By reading: a forced recovery that ends before such a snapshot seals its range, as it does a copied chunk.
- The story that lost its expectation of failure is otherwise unchanged. The one with the power cut does reach an early clear, though it does not assert that.

**Another reader,** of refilled ranges coming last, by reading only. No wrong read or lost row was found: the change only picks among the same clears, and each early write still leaves its ranges as the whole write will.
The choice is made again only when another segment is due. So a refilled range waits for as long as each new segment brings another clear, even if it would free most. That was not tried.

**A hostile review** of catching up, by reading alone, found no lost or wrong row. A quarantined store never catches up, and no other has deferred keys. The second reader stops before a write-off, and leaves out ingested ranges.
A copied chunk skips the mutations that it has had. A caught-up range is missing from that server's snapshots of the versions that it has passed, so if all its copies catch up, reading it there fails.

Catching up was first written for [the work that did not land](../unlanded-work.md), where its runs on real processes and its reviews took place. Here, its stories of single keys, of a chunked commit and of the livelock were seen to fail without it.

**Taken back once,** by c28b4d80, because the story of the ingestion did not end. The fault was the story's: on its seed the restore had left the owner so few keys that an early clear freed the disk, and the story waited for a catch-up that was not needed. It now plays four seeds, checks the rows on each, and demands that one catches up.
