# clear-behind-unwritten-rows

**As it stands:** open in part. A clear of the very rows that do not fit now helps. One of other rows does not. It is what is left of [load-passes-reserve](load-passes-reserve.md).

**How it shows.** Something other than Ledgerline takes the room that storage needed for commits which were already admitted. Storage then reports a full disk, and a clear of rows that it has written earlier does not help.
Nor does any clear once its window is full, since it then applies nothing. Nothing is lost. It goes on once space is freed, or nodes are added to which its shards can move.
Commits do not wait for one or two full replicas, so a fast load can fill their disks too: the scenario `loaded apart=False` [does](full-disk-keeps-garbage.md), and may fail by this.

**Cause.** The persister writes segments in order, and tries the oldest for ever. The clear is in a later one.

**What is fixed.** After a write has failed for want of room, the later segments that are due are merged into it, if that makes it smaller ([`merged.rs`](../../crates/server/src/storage/store/merged.rs)).
So rows that have been cleared since, or whose shard has moved away, need no room. It is one atomic write, whose manifest is that of the last segment, and no format changes.

**Cost.** While it is stuck, storage counts the rows of its window each time that another segment is due. A merged write may have all the deletes of the window at once.

**What is left to try.** Neither of these has been tried, and both are needed.
- A later range clear could be written ahead, as an empty snapshot at its segment's version, like a slice of a heavy batch. The segments before it must then leave that range out.
  Writing later deletes ahead without that would be wrong: a restart would replay atomic operations on the wrong values.
- By reading, the engine's collector hardly runs meanwhile. A failed write ends it, and the next write follows at once when the store has been opened again.

**Tests.** `a_clear_frees_storage_that_has_no_room_for_the_rows_before_it` failed before. `merged_segments_leave_the_engine_as_they_would_one_by_one` is new, and the simulator provokes merging. All that is on the model engine.
`merged_segments_leave_rocksdb_as_they_leave_the_model_one_by_one` has merged writes on the real one, with value files and restarts, though not on a full disk.
`a_clear_of_older_rows_makes_room_for_those_that_wait` is expected to fail.

**Second reader.** Read only: a chunk that takes over a drop while segments are being merged, a failed write that had reached the disk, and what RocksDB's writer does with a merged batch. Nothing was found.
