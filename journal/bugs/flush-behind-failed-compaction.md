# flush-behind-failed-compaction

**As it stands:** fixed. After a compaction has run out of room, the next write waits until its tables have been deleted.

**How it showed.** `a_clear_frees_a_disk_that_has_no_room_for_a_compaction` failed now and then on a busy machine. The store was opened again every second or so, and wrote nothing for a minute, although the whole reserve was free in between.

**Cause.** With twenty flushed tables, a write waits for a compaction, and goes ahead once that has failed. But RocksDB counts the failure first, then sleeps for a second, and only then deletes the tables that have filled the disk.
So the flush came exactly when there was no room. It failed, the store was opened again, and the same compaction began. Only a few blocks that happened to be left let a write, and so a clear, through.

**Fix.** `wait_for_failed_compaction`, in `writer.rs` of [RocksDB's engine](../patches/rocksdb-engine.patch).

**Test.** The same one, unchanged. With its image in memory on a busy machine, it failed five runs of six before, and four at once passed after.

**Cost.** One write after each opening of such a store waits for about a second, and three at most.

**Second reader,** by reading. The wait is bounded, and nothing was found. Its test fails without the fix only on a busy machine.
