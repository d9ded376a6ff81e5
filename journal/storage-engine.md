# Feeding RocksDB

**As it stands:** RocksDB is an index, and large values have [files of their own](storage-layout.md). This entry is from when it held whole rows. We still feed it through its memtable,
turn small clears into deletes, and write back in small steps, for the reasons below.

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
  hide nothing. Asking the filters first costs what it saves. [The cache of pages](storage-cache.md) now does it for nothing.
- **16 KB blocks** gained nothing when tried again (42.8 against 42.3 and 42.9). They did with data beyond
  memory, below.

## Data five times the memory: 1,300 MB, with a budget of 256 MB

The page cache was not limited, so this shows CPU and how often a read leaves the event loop, and no
real I/O. All rows are without compression, and cache only flushed blocks; doing both as we then shipped it cost 144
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

## Data beyond memory, on a real disk

Four nodes with `--memory 480MiB` on four cores, in a cgroup of 2 GiB, with 3.6 GB of Quillbox before copies and 200 clients.
A memtable is then 7 MB and the block cache 28 MB. Compaction took half of all CPU, and we made 1,300 saves a second.
Options were varied through a temporary override. Each row is one run, and other work shared the disk.

| | load, s | GB written in it | compaction CPU-s, load + job | saves a second: first 12 s | last 11 s | all 35 s |
|---|---|---|---|---|---|---|
| before: 4 KB blocks, first level up to 256 MB, growth 10 | 87 | 62 | 145 + 56 | 1,310 | 1,670 | 1,490 |
| 16 KB blocks, partitioned indexes and filters, first level 32 MB | 142 | 84 | 236 + 44 | 490 | 2,350 | 1,580 |
| 16 KB blocks, no filters in the last level, levels as before | 122 | 81 | 183 + 39 | 1,480 | 2,750 | 2,210 |
| **that, with first level 112 MB, growth 6, readahead 512 KB** | 130 | 83 | 196 + 27 | 2,390 | 3,450 | **3,040** |
| the same again, as committed (01adc25) | 125 | 83 | 175 + 26 | 2,030 | 3,070 | 2,680 |

All but the first row also stop trying LZ4 where it saves nothing. Half a minute after the load, compaction is now 11 to 14% of
the CPU (it was 40%), and threads that read from the disk are 48%. So the next gain is in cold reads.

**The load got slower.** Its time follows the bytes written, at 600 to 700 MB/s in every row, and RocksDB stalled no write in the three
runs that we checked. Compaction now does more of its work during the load (1.0 GB of debt a node at the end, against 2.6), in smaller
and so less efficient merges: each byte is written 6.7 times, against 5.2. We think that cheaper compaction simply takes more of the
disk, but did not prove it. CPU for compaction over load and job together did not fall.

**A wrong guess.** We took the load to be in key order, as the microbenchmark's is, and blamed the rows at `\xff\xff` for making
every flushed file overlap the rest. The real load is scattered, so nothing could have moved down unwritten. For a load of 1,200 MB
that is in order, on a memory-backed disk, compaction took 9.7 CPU-s before, takes 6.1 now, and would take 2.7 if files were cut
wherever the first byte of the key changes. But with random keys that cut would make 256 files, and as many syncs, in every
compaction, and the C interface offers no other. Not kept.

The other options were tried in the microbenchmark, at 3,000 saves a second and on a memory-backed disk, which halves the cost
of a byte. Here 1,100 MB was loaded out of order, with a block cache of 9 MB. Runs are short, so unpaid debt blurs the figures
for compaction.

| | load: compaction CPU-s | MB written | µs a save: event loop | readers | compaction | total |
|---|---|---|---|---|---|---|
| before | 8.8 | 4,570 | 138 | 210 | 52 | 415 |
| 16 KB blocks | 7.0 | 4,510 | 133 | 144 | 47 | 339 |
| that, with partitioned indexes and filters | 7.8 | 4,630 | 146 | 165 | 44 | 369 |
| 8 KB, partitioned, no last filters, 8 files in level 0 | 5.7 | 3,710 | 154 | 172 | 36 | 376 |
| 16 KB, no last filters, first level 128 MB, growth 5 | 7.7 | 4,750 | 138 | 149 | 25 | 325 |
| 8 KB, partitioned, blob files over 512 B, collecting the oldest 5% | 5.4 | 1,480 | 135 | 129 | 28 | 306 |

- **Partitions** cost a tenth while the whole indexes fit in the cache, and without the last level's filters they do. The price of
  that is a block read for each absent key.
- **Universal compaction**, in another set, cost 37 µs against 43 for levels that grow by 5, and needs room for a second copy.
- **Blob files** write a third of the bytes, so they are the likeliest cure for the slow load. But they had a fifth more on disk
  and growing, a cold scan would read each large value separately, and the shredder does not know them. Not tried on a cluster.
- Direct I/O, blob files on a cluster, another split of memory and today's 8 KB blocks came later: see [beyond-memory.md](beyond-memory.md).

Data in memory got cheaper too: 22.6 µs a save against 24.2 and 24.7 with 100 MB, and 70 and 72 against 78 and 82 with 800 MB,
both with a budget of 2 GB.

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
