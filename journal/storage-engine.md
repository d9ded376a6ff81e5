# Feeding RocksDB

## The problem

The window hands the engine a sorted batch every five seconds. That is unusual enough that RocksDB's
ordinary write path might be wasted on it, and most of Quillbox's bytes are in values that compaction
would copy again and again. All figures are µs of CPU a save from the benchmark described in
[storage-window.md](storage-window.md), with the options built in `b259e47`. Each table's runs were side by side
on a shared machine, once each; differences under about 3 µs are noise.

## Data that fits in the cache: 100 MB

| | event loop | readers | writer | flush | compaction | total |
|---|---|---|---|---|---|---|
| **memtable, then flush** | 35.1 | 0.6 | 3.4 | 3.5 | 4.4 | **47.1** |
| the same, skipping deletes of keys it never had | 34.9 | 0.7 | 6.2 | 2.3 | 4.0 | 48.0 |
| that, with 16 KB blocks | 33.0 | 0.5 | 5.9 | 2.0 | 2.9 | 44.3 |
| that, with values over 512 B in blob files | 32.6 | 1.3 | 6.2 | 3.1 | 5.6 | 48.7 |
| skipping deletes, write a table file and ingest it | 36.3 | 7.4 | 5.6 | 0 | 4.2 | 53.6 |
| ingest, then read it into the cache | 30.8 | 0.7 | 9.2 | 0 | 4.0 | 44.6 |

- **Ingesting** skips the memtable, but the file arrives cold, and it holds the hottest keys. Warming it
  brings the total level. Small batches would still need the memtable, so it would be a second path for no gain.
- **Skipping deletes.** Most index entries are born and deleted within one segment, so their tombstones
  hide nothing. Asking the filters first costs what it saves.
- **16 KB blocks** gained nothing when tried again (42.8 against 42.3 and 42.9).

## Data five times the memory: 1,300 MB, with a budget of 256 MB

The page cache was not limited, so this shows CPU and how often a read leaves the event loop, and no
real I/O. All rows are without compression, and cache only flushed blocks; doing both as we ship it cost 144
against 131 in another pair.

| | readers | compaction | total | cold reads a save |
|---|---|---|---|---|
| **levels** | 30.6 | 47.8 | **148** | 1.15 |
| levels, 8 files in level 0 | 37.7 | 41.1 | 154 | 1.17 |
| universal compaction | 34.2 | 28.9 | 132 | 1.18 |
| blob files over 256 B, collecting the oldest 5% | 17.6 | 63.5 | 150 | 0.68 |
| blob files, never collected | 16.8 | 62.1 | 148 | 0.67 |

I expected blob files to remove most of compaction, and they added to it, even with no garbage collection.
Probably the cost is in rows and not bytes, and without their values all the rows fit in one level,
which every compaction rewrites. They do cut cold reads by 40%, because keys and indexes stay cached, so
try them again where the disk is the limit. Universal compaction is a tenth cheaper but can need twice the disk.
We keep plain levels.

## Smooth writes

A log's sync waits behind other writes to its disk, so files are written back in strict steps of
256 KB, and servers stagger their flushes (`ad65c51`). On the shared machine a rate limit looked like a large gain
(save p99 of 48 ms against 314). A quiet one said otherwise. This is `bbb8fa5` with 16 nodes on 16 cores and one
disk, at 24,000 saves a second for 35 s after 20 s of warm-up, one run a row:

| | save p99, ms | p99.9 | saves per CPU-second |
|---|---|---|---|
| **as shipped**, first and last run | 17.0, 18.5 | 28, 44 | 2,621, 2,742 |
| direct I/O for flushes and compactions | 18.6 | 35 | 2,656 |
| a limit of 64 MB/s (the host was busier in this run) | 26.5 | 40 | 2,317 |
| both | 30.6 | 53 | 2,431 |
| the allocator never returns memory | 36.2 | 113 | 2,530 |

None was kept. The steps and the staggering were not measured on their own.

## Other findings

- **Range clears.** With a range clear in every save, as some record layers do, and 1,000 MB of cached data,
  turning the small ones into deletes took the total from 92 to 80, and p99.9 of an event-loop turn from
  1.6 to 0.8 ms. With 100 MB it cost about 3 µs. Kept.
- **The allocator.** Under glibc, RocksDB's threads held 475 MB against a budget of 193 MB. It now uses mimalloc.
- **A full disk.** Opening RocksDB takes a little space, so reopening after a failed write would have ended
  reads too. It now falls back to opening read-only. `tests/disk_faults.rs` checks this, and power cuts, on ext4.

## Bad blocks

At first, one corrupt block made a server wipe and copy everything that it held. That could destroy the last
copy: see [storage-damage.md](storage-damage.md).
