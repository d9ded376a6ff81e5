# Cold reads, and the tail with data beyond memory

**As it stands:** cold reads go to the disk many at a time, and wait there rather than being asked for twice.

- The values that a group of gets or a scan wants are read together: neighbours on disk as one request, and up to 32 requests at once through io_uring.
- The commit stream's own reads, for atomic operations, have their own threads, and queue behind no client.
- Thousands of cold reads may wait. A client does not hedge to another replica while the first keeps answering its other requests.
- Background threads have the usual priority, and write 256 KB at a time.

With that and [what came later](#a-second-look), 16 cores do **12,000 saves a second with a p99 of 18 to 26 ms** in short steps, where they did 2,000 within 25.
At saturation they do 16,000 to 20,000, and **1,300 to 1,450 for each CPU-second**, where we wanted 2,000. **Two runs of ten minutes at 12,000 fell behind**, on hosts that withheld cores, and a third on a quiet host had a p99 of 237 ms: [docs/results.md](../docs/results.md) has them.

## The problem

The [new layout](storage-layout.md) alone (be3d3d2, still on the old pipeline) kept up with 12,000 saves a second, but with a p99 of 54 to 59 ms. The slowest 1% waited 34 ms
for a read version, or 45 for their first reads. We found three causes by reading the code, all set off by the job's reconnect storm, in which 17,000 notes are asked for within 50 ms.

- A node of 256 MiB let 256 cold reads wait, since it charged each for an answer that only the few running ones have. It refused the rest, and a refusal makes the controller slow the whole cluster.
- The values that atomic adds need queued behind those reads. The stream stood still meanwhile, and so did every read of a newer version, hot or cold.
- Clients hedged the slow reads to other replicas, which doubled the burst.

We changed all three at once, and the pipeline changed on the same day, so we cannot say what each is worth.

## The result

`ledgerline-bench real-conditions`, on an otherwise idle VM of 32 AMD threads: one load at 91 MB/s, and then these steps of 60 s in turn. **It is one run.**

| saves a second | save p50, p99, p99.9 | sync p99 | for each CPU-second | written, for each byte sent | files over data |
|---|---|---|---|---|---|
| 12,000, from 30 s after the load | 15.6, 32.6, 52 | 18.3 | 990 | 1.67 | 1.25 |
| 12,000, now collecting garbage | 15.9, 31.4, 55 | 17.8 | 930 | 2.21 | 1.40 |
| 8,000 | 13.4, 20.4, 34 | 10.5 | 770 | 2.36 | 1.40 |
| 6,000 | 12.6, 18.0, 28 | 9.6 | 690 | 2.56 | 1.39 |
| 16,060, with 3,000 clients | 72, 399, 836 | 369 | 1,170 | 2.44 | **1.61** |

The largest node peaked at 228 MiB of its 256. At saturation the collector, which rests for as long as it works, falls behind, and the files pass 1.5 times the data.

Other runs were worse. Two on kept data had a p99 of 35 and 36 ms at 12,000. One began while the old distributor was still moving shards, and had 60 ms and then seconds. On a host that withheld two or three
of the VM's cores, p99 was 55 to 146 ms, there were four recoveries, and files reached 1.58 times the data after restarts, which forget how far the sweep had come.

With less memory, in steps of 30 s. These are too short for a steady state of garbage, and the last had none.

| data over memory | nodes | at saturation | for each CPU-second | at a light load, p99 |
|---|---|---|---|---|
| 5 | 16 of 256 MiB | 16,060 | 1,170 | 18 ms at 6,000 |
| 10 | 16 of 128 MiB | 14,890 | 990 | 30 ms at 4,000, and 21 once warm |
| 20 | 8 of 128 MiB | 11,610 | 910 | 22 ms at 2,000 |

## What we did not keep

All at 12,000 saves a second, one run each.

| | what it did |
|---|---|
| Compaction and the collector at `nice` 10, and a budget of 257 MiB, at which the allocator keeps freed memory and uses huge pages | p99 35.0 against 36.3, and 4% less CPU. Page faults fell from 190,000 a second to 4,000. But nodes peaked at 250 MiB, and pushed the indexes out of the kernel's cache |
| Writes and waves of reads of 64 KB, so that a log's sync finds less ahead of it | Nothing that we could see, on the noisy host. One stream of such writes gets only 40% of the disk's speed |
| Overwriting emptied value files instead of discarding them | A third fewer discards. The same host hid any gain, so it is worth another try |

We also thought of reading the index on the event loop when the kernel has the block, with `RWF_NOWAIT`. RocksDB would need a file system of our own in C++, and most cold reads go on to a value file anyway.

## Where the limit is

At 12,000 a save costs about 1,080 µs on that machine: 390 in storage's event loops, 230 in the pipeline, 140 in compaction, about 130 in readers, 60 to 100 in the collector, and 55 for writing and flushing.
No function has over 4%. The event loops' largest parts are cache misses in the window's trees and the pages' map, and waking for small messages.

Of the slowest 1% of saves, 19 ms are the commit, 10 the read version and 9 the reads. A log's sync on the shared disk has a p99 of up to 10 ms, since it is several requests in a row and each waits its turn.
Seconds without a storm have a p99 near 25 ms, and those with one 40 to 70. The next things to try are a disk of their own for the logs, and serving small reads before a storm's.

## A second look

Since then a node [keeps the memory that it frees](footprint.md#keeping-freed-memory-at-256-mib), the index [is flushed less often](storage-layout.md#keeping-up-and-compacting-less), and the pipeline and storage's cache have changed too.
Steps of 20 to 40 s, on hosts that were seldom quiet. The first of each pair of runs has fresh data, and so collects little garbage at 12,000.

| build and data | cores that the host withheld | p99 at 12,000, ms | at saturation; for each CPU-second |
|---|---|---|---|
| with both changes, fresh | 0.5 | 31.6 | 19,900; 1,400 |
| the same, aged, twice | 0.5; 0.6 | 46.6; 35.8 | 18,700; 1,300, and 18,300; 1,270 |
| without them, on that data, twice | 0.8; 0.2 | 140; 50.3 | 15,700; 1,170, and 15,300; 1,170 |
| a later build, fresh | 0.5 | 29.3 | 20,100; 1,460 |
| the same, aged | 0.1 | 25.9 | 16,100; 1,330 |
| 46173b45, fresh, and then aged by one step | 0.7 | 18.4 | 19,800; 1,405, and 16,500; 1,315 |

At saturation, of about 14 cores, the event loops take 6, cold reads 2.5, compaction 2.3, and writing and collecting together 2.7. No function has over 3%. The disk is busy for three quarters of the time.
So 2,000 for each CPU-second needs a third less of everything, or an index that is not a general-purpose tree. Universal compaction would give about 8%.
