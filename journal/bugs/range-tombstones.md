# range-tombstones

**As it stands:** fixed. Small clears become deletes, range tombstones have a part of the budget, and a cached scan gives up among deleted keys.

**How it showed.** Two million small clears among cold rows took nodes of 256 MiB to 552 MiB. Scans over many deleted keys held a node's thread for 50 to 278 ms.

**Cause.** A clear that met a block that was not cached became a range tombstone, even if its range was empty. RocksDB keeps those in memory, outside its block cache. A cached scan had no limit on what it skipped.
Stalls of up to 453 ms under clears that hit no keys had another cause, which a profile showed: when a shard had been dropped, all the clears of a segment were copied into one set on the event loop.

**Fix.** `tombstones.rs` of [RocksDB's engine](../patches/rocksdb-engine.patch). The writer reads the disk to find a clear's keys. Tombstones are counted: beyond a sixteenth of the engine's memory, clears of up to 4,096 keys become deletes too,
and tables with deletions are compacted. At an eighth, writes wait for that. Reads leave the event loop while there are many to sort or to walk, and a cached scan turns cold after 1,024 deleted keys in a row, or 5 ms.
A segment's clears are joined with its drops as they are read.

**Tests.** `a_drop_does_not_have_all_the_clears_of_its_segment_walked_at_once`, two in `crates/engine/tests/growth.rs`, and `a_cached_scan_gives_up_among_many_tombstones`, which all failed before. The tests of hostile clients cleared only keys that the cache knew.
With real processes, the two million clears now peaked at 170 MiB.

**Cost.** A small clear among cold rows costs the writer a read. With over 16,384 range tombstones, every scan that misses the cache of rows goes to a reader's thread.

**Second reader.** `many_clears_of_keys_that_are_not_in_memory`, which first showed the bug with real processes, is now in the suite. It passed six runs of six on a busy machine, and takes a minute.
