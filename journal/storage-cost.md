# What a storage server's event loop spends

**As it stands:** the window's trees are searched from the last leaf's parent, and replicas take turns as home within each shard.
The cache whose rows shared pages, and the trees' wide heads, [have since been replaced](storage-loop.md).

That took an eighth off the event loops with data beyond memory, over a quarter off the readers' threads, and up to a sixth off the loops in memory. **It is far less than our targets need**, and the rest is spread thin.

## The problem

With data beyond memory a save cost 1,080 µs, [390 of them in storage's event loops](cold-reads.md#where-the-limit-is), and we wanted 500 in all. The profile had looked flat. Summed by caller it was not:

| share of the loop | beyond memory | in memory |
|---|---|---|
| the cache: taking in writes; searches and fills | 10%; 10% | 6%; 6% |
| the window's trees | 15% | 33% |
| sending, receiving and sleeping | 26% | 18% |
| waking the readers' threads | 5% | |
| polling futures that had not been woken | 6% | 4% |

The first column is of 57a806a, and the second of the same with the new cache, but for its first row.

All figures here are from three storage nodes that each have **one node's share of the full benchmark**, 1 ms apart, through the C API: `real-conditions --nodes 8 --pipeline-nodes 5 --data 1750MB --memory 256MiB --rate 3600`,
and `quillbox --nodes 8 --pipeline-nodes 5 --data 100MB --rate 9600`. They are µs of CPU for each save, for all three copies, over 10 s, on Intel cores whose cache was shared with compilers.
**Each is one run, and one binary took from 142 to 155.** So we compared runs made back to back, and shares of one profile.

## Rows share pages (9c74678)

A page used to know its whole range. A row that was read alone therefore had a page to itself: 300 bytes and five allocations for a counter of 38. Every write took that page out of the map, built another and put it back.
The 43 MB of a small node could not hold the counters of its 35,000 folders, and its map had over 100,000 entries.

Now pages cover all keys, and each entry says whether the gap after it is known to be empty, an idea that ScyllaDB's row cache has too. A row costs 16 bytes beyond its own, the map has 8,000 entries,
a folder's header and counters are in one page, and an atomic add changes eight bytes in place.

A page now has busy and idle rows side by side, so eviction goes by entry. Each has *lives*, more if it is small, and a hand takes one as it passes.
That replaced the rule that let a large answer in only rarely, which had kept out the very note that its author saves again two seconds later. Only the first 32 kB of a scan are kept, so that one pass cannot push out all else.

| beyond memory, seven nodes, one with a log too | event loops | readers | readers for atomic adds |
|---|---|---|---|
| before | 385 | 87 | 25 |
| after, 20 s and 110 s from a cold start | 334, 353 | 54, 62 | 20, 15 |

In memory it changed nothing that we could measure (142 and 142), though taking in writes fell from 6% of the loop to 4%.

**It may cost scans something.** `bench mix --style scans` on five nodes did 56,800 for each CPU-second before and 47,700 after, and ten point reads 35,500 and 36,200 (41,500 with the new heads).
Rows that came in key order had left pages half full, so a page now splits where it was last inserted into. After that, and others' changes to the client, three runs gave 38,000 to 42,000 against 47,000 to 63,000.
But by their profiles the cache took 2.6 and 2.7 µs a scan, and much of the difference was in sleeping and waking. These runs were bound by the client, and we have not settled it.

To choose the lives we drove the pages alone with the job's keys. These are misses for each save after four minutes:

| | counters | headers and change logs | notes | time index |
|---|---|---|---|---|
| **43 MB, at most 15 lives** | 0.08 | 0.00 | 1.06 | 0.15 |
| 43 MB, 63 lives | 0.02 | 0.00 | 1.08 | 0.15 |
| 28 MB, 15 lives | 0.16 | 0.04 | 1.14 | 0.17 |
| 28 MB, 63 lives | 0.09 | 0.04 | 1.31 | 0.17 |

The job names about 1.1 notes at random for each save, so the cache is at its floor. More lives gain little, and make the hand so fast in a small cache that notes are gone before their next save.

## Fewer steps and fewer misses in the trees (ac7dabff, 5a5f778e)

[Earlier tries](storage-window.md#numbers) were lost in noise. This time the old tree and the new ran in one process, on the same batches in turn, which can tell 5% apart.

| each against the row before | alone | kept |
|---|---|---|
| begin at the parent of the last leaf, if the key is between its first and last | 13% less for writes | yes |
| compare a fixed 11 heads, with no branch | 15% less again | yes |
| heads of 11 bytes and a length, with the key's number in them; nodes in blocks | 22% less for reads, and the same for writes | yes |

The earlier finger was on the leaf, but a save's 13 keys are in six leaves under one parent. The wide heads spare a lookup the miss on the key's own bytes, and a scan compares its bound once in each leaf.

With the first two, each of storage's jobs became a task of its own, since every cold read had polled them all. The loops went from 155 to 147 in memory. With the wide heads they went from 145 to 129, in a pair that
also differs by cheaper sending.

Beyond memory, 40 s after a fresh load, all of this took the loops from 347 to 301, and the readers from 83 to 59. Compaction happened to take 91 and 148 in those seconds,
so **the whole cluster's saves for each CPU-second hardly moved**: 823 and 861. Neither did the saves' p99, of 17 and 19 ms.

## Homes (d6f8c335)

Straight after a load one of the three nodes took 1.30 cores, and the others 0.45. Our clients had cached one range for all keys before the load. Splits that move nothing make no read fail, so they
never learned of the shards, and that one range had one home. Restarted clients were even, which is why runs on kept data had not shown it.

A client now looks a shard up again after 4,096 reads. Replicas also take turns within a shard, by the first byte in which its keys differ: the full benchmark has about 80 shards, and by our
estimate chance alone gave some server half as many reads again as the mean. After a load the three now take 0.84, 0.74 and 0.75 cores.

## What we did not keep

Both are in 52305d72, and were removed by the next.

| | what it did |
|---|---|
| Finding all of a batch's leaves first, and touching them together | Applying went from 28.0% of the loop to 26.8%. Finding them twice costs most of what the overlap saves |
| A table of versions and a bit for each delete, so that a scan passes dead keys without fetching their writes | Nothing. The misses were on the live keys |

Not built:

- **Keeping overwrites from the engine.** An author saves every 2.3 s, and a small node's segment spans 0.6. A segment of 5 s would take eight times the memory and spare under a third of the rows, since two notes in five are written at random.
- **One tree for the window and the cache.** It would spare taking in writes and the searches of frozen segments, about a tenth of the loop, and would have to remove old versions one by one.
- **Serving small reads before a storm's.** In the one storm that we profiled, in memory, no storage loop was over half busy. We had no room to try it at full size, where the disk may be the queue.

## Where the limit is

A lookup that takes 200 ns alone takes 650 in a server, whose caches the kernel and other threads have emptied since its last turn. A quarter of the loop is system calls, and another quarter is lookups that miss two or three times each.
Beyond memory the engine's threads cost as much as the loops do.
