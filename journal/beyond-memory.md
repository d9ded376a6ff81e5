# Data beyond memory

**As it stands:** the cache keeps exactly what reads have asked for, and with data beyond memory each key is read from one home replica. [How both are done](storage-cost.md) has changed since. The engine under them has [a new layout](storage-layout.md),
which does keep large values apart and does use io_uring. [cold-reads.md](cold-reads.md) has newer figures.

## The problem

With data five times the servers' memory we were level with FoundationDB, against a target of twice its rate. A save cost five times
the CPU that it does in memory.

All figures here are from three nodes with `--memory 480MiB` on three cores, in a cgroup of 1.5 GiB, on a real disk, with 2.7 GB of
Quillbox and 200 clients through the C API. They are for each save, with its 1.8 syncs and 0.2 lists, and for all three copies.
Each row is one run of 15 to 30 s, after as long a warm-up. **Other work shared the machine, and moved every cost by up to 15%.** So trust the
counts over the rates. To save loading, the benchmark had a patch that let it go on with the data of its last run.

## Counting

| | saves a second | µs: readers | event loops | compaction | the rest | readers' sleeps | KB read | KB written |
|---|---|---|---|---|---|---|---|---|
| before | 2,770 | 486 | 312 | 158 | 59 | 8.3 | 172 | 60 |
| pages keep what reads found | 3,300 | 288 | 325 | 183 | 59 | 4.9 | 111 | 70 |
| and 130 MB of them, for 56; home replicas | 3,870 | 199 | 290 | 183 | 66 | 3.8 | 99 | 69 |
| and reads count during writes; 8 KB blocks; 8 flushes a merge; 100 MB | 4,190 | 183 | 289 | 145 | 63 | 3.2 | 65 | 54 |
| and no vain tries on the loop; 84 MB | 4,870 | 165 | 241 | 160 | 60 | 2.9 | 63 | 61 |

In the last row the engine's threads also had the `SCHED_BATCH` policy, which we did not keep. Runs of that code without it gave 4,050 to 4,780.

The disk was not the limit. It gives 88,000 random reads a second, for 12 to 34 µs of CPU each. A cold read cost us 70, and there were too many.
A temporary counter sorted them by the kind of key. This is one node in the last row, for each save that it has a third of:

| | reads that passed the window | that went to the disk's threads |
|---|---|---|
| a folder's header | 2.6 | 0.18 |
| the end of its change log | 1.5 | 0.16 |
| notes | 1.7 | 1.1 |
| the time index | 0.2 | 0.14 |
| counters, for atomic adds on every replica | 4.7 | 0.49 |

Without such pages, just after a restart, nine tenths of the first column went there. The notes are at their floor, since the job
names about one at random for each save.

## What we kept

**Cache what was asked for, and nothing else** (325810b). A folder is 59 KB, but what every transaction reads of it is about 200 bytes: a header, three
counters, and the fact that the change log has nothing new. A block, a kernel page and one of our [pages](storage-cache.md) each spend kilobytes to hold one of those.
But a page may have any range, so now a read that misses leaves a page of exactly its own: one key, or one empty stretch. That costs no further read.

- A hit saves as much for a small answer as for a large one. So answers up to 256 bytes are always kept, and larger ones as much more rarely.
- At first a read counted only if no write was under way, and a busy server is writing for a third of its time. Now the write need only leave its range alone.
- The map of pages had two levels, and a split moved the whole upper one. With hundreds of thousands of pages that would not do, so it is a B-tree.
- After a restart, ten seconds went on filling the cache with neighbourhoods, only to evict them. It now knows how much data there is.
- Pages get three eighths of the roles' memory, for a quarter. A page of one row takes about 300 bytes, which is the next thing to improve.

**A home replica for each shard** (ec1d206). Clients chose by latency, so three caches held the same rows. Two pairs of runs, back to back:

| | saves a second, without and with | readers' µs | readers' sleeps |
|---|---|---|---|
| 56 MB of pages | about 4,200 both | 257, 220 | 4.8, 3.8 |
| 84 MB | 3,570, 4,050 | 270, 194 | 3.8, 2.6 |

In memory it would gain nothing, and would undo [the batching of requests](client-routing.md). So the controller turns it on, in the view, when two thirds of
the storage servers hold over four times their cache. These runs let a home cost 256 times as much as another replica. We ship 32, so that a hot range spills over sooner.

**Cheaper misses** (ef42ceb). Nine tries in ten on the event loop searched all of RocksDB's filters and indexes, only to find the block missing, so
they now stop while they keep failing. Blocks are 8 KB, and their index is stored more densely. Straight after a load,
readers took 183 and 206 µs with those, and 222 with 16 KB.

## What we did not keep

These were RocksDB's options, set through a temporary override.

| | saves a second | µs: readers | compaction | KB read | KB written | load, s |
|---|---|---|---|---|---|---|
| the third row above | 3,870 | 199 | 183 | 99 | 69 | 89 |
| direct I/O for everything, and 80 MB of block cache | 4,040 | 178 | 174 | 116 | 76 | |
| values from 256 B in blob files, never collected; 8 KB blocks | 4,890 | 118 | 141 | 13 | 23 | 62 |
| the same, collecting the oldest tenth, with the fourth row's cache | 4,560 | 149 | 131 | 9 | 28 | |
| direct I/O for flushes and compactions, beside the last row above | 4,780 | 174 | 150 | 75 | 66 | |

- **Direct I/O** took a third off the kernel's time, and gave most of it back elsewhere. It would also waste whatever memory the machine has beyond the budget.
- **Blob files** were the best thing that we left: 9 to 26% more saves, a third of the bytes written, and the only cure for the load that we found. But compaction's CPU hardly
  fell, as it goes by rows. And these runs were too short for collection to keep up: the disk held 10.6 GB and rising. RocksDB collects by age and not by garbage, so by our estimate holding
  space to 1.4 times the data would rewrite each value two or three times, with a checksum that this build computes in software. It needs a rule for when to collect, a way to free
  a shard that has moved away, and the shredder. Build those first.
- **Not built:** io_uring, since under load a reader mostly finds its next job waiting, and hand-overs were about 2% of the CPU. Atomic adds that do not read, since with the cache they
  are a quarter of the cold reads, and the cheapest, two or three to a block. Writing table files directly, which might save 4%.

## The result

In three alternating runs with 600 clients we did 4,917, 5,502 and 4,454 saves a second, against FoundationDB's 1,779, 1,911 and 2,028.
[loopback.md](loopback.md#data-beyond-memory) has the caveats. A storage commit every 2 s, which had saved FoundationDB CPU elsewhere, had one of its
processes killed at 3 GiB.

Data in memory did not pay for it. Five nodes with 150 MB on a memory-backed disk did 19,150 and 19,170 saves a second (5,440 and 5,490 for each CPU-second), in turn with
19,000 and 18,920 (5,300 and 5,290) from before these and the same day's other changes. With the larger share for pages, a bulk load peaks at [0.94 of the budget](trimming-and-memory.md#memory).

## The load

It took 89 s before and 85 to 93 now, and writes 51 GB for 56. So **the load is no faster.** On three cores it is bound by CPU, half of it compaction's. For ten seconds afterwards, while that catches up
and the pages are empty of anything useful, we do only 1,300 to 2,100 saves a second.

## Where the limit is

Of about 620 µs, 240 are the event loops', much as in memory. Compaction takes 160, rewriting each byte seven times. Readers take 165: by the profile over half for scans, which are one cold read in six but look in
every file of the first level and in each level below.
