# Making the commit pipeline cheap

**As it stands:** the rests and lingers below have given way to one fixed interval ([batching](batching.md)), and the pipeline has a new order
of steps ([commit-pipeline](commit-pipeline.md)).

All runs: Quillbox, 325 MB, open loop, Rust client, 16 nodes on 16 cores of an otherwise idle 32-core
VM with one virtual disk. Each cell is a single step of 9 to 13 seconds, so the CPU figures are good to
a few percent, and a p99 only to a factor of two.

## The node that held the pipeline was full, and it was not the work

At ca18ed8 the node with sequencer, proxy and resolver used 0.9 of a core at 20,000 saves a second,
and also 0.9 at 28,000. A cost that ignores the load is a loop running as fast as it can. The profile
agreed: 60% of that node was in `send`, `recv` and `epoll_wait`; the resolver was under 5%. My guess had
been the copying of mutations, which was 4%.

The loop was the round of read versions. Running one round at a time batches by itself, but only as much
as a round trip takes, and on a fast network that is a few transactions. Worse, transactions that start in
dribs and drabs also read in dribs and drabs, so every storage server paid a system call for a read or two.

So a round that served three transactions or more now holds the next one back, as a batch of commits
already did. Under light load neither waits. (Timers end on whole milliseconds, so each wait is up to 1 ms longer than shown.)

| between rounds | between batches | server cores at 20,000/s | at 28,000/s | save p50 at 20,000/s | p99 |
|---|---|---|---|---|---|
| 0 | 1 ms | 9.4 | 10.0 | 5.7 ms | 76 ms |
| 0.4 ms | 0.2 ms | 8.8 | 9.8 | 5.5 | 21 |
| 0.4 ms | 1 ms | 7.9 | 9.4 | 5.8 | 29 |
| **1 ms** | **1 ms** | **7.3** | **8.5** | **7.1** | **16** |
| 2 ms | 2 ms | 6.4 | 8.7 | 9.2 | 20 |

We took 1 ms (1658f88): 22% less CPU for the whole cluster, most of it saved in storage, for 1.4 ms of median.
Clients have since taken over most of this waiting: see [read-versions.md](read-versions.md).

## Should pipeline nodes hold shards too?

Sharing uses every core. But a node has one event loop, and every transaction passes through the proxy
and three logs, so a stall in storage there is felt by all.

| | save p99 at 20,000/s | at 28,000/s | at 36,000/s |
|---|---|---|---|
| all 16 nodes hold shards | 42 ms | 147 ms | 260 ms |
| **4 for the pipeline, 12 for shards** | **16 ms** | **38 ms** | **50 ms** |

Before the pacing, two proxies and a separate sequencer (20 nodes) cost 11 to 12 cores where one node for all three cost
9, with no better p99: those three roles talk without a system call when they share a process.
`dev` now keeps the pipeline's nodes apart from ten nodes up. One proxy carried 36,000 saves a second, so
there is one for each 14 nodes, and a team of logs for each 24.

That has since changed. Once storage was cheaper, a second proxy did pay, from 16 nodes up
([event-loop-stalls.md](event-loop-stalls.md#the-front-node)), and there is now a team for each 28.

## The log's writes

A 64 KB write and sync, a thousand times, on the same kind of disk:

| | p50 | CPU | p99 alone | p99 beside a writer that syncs 32 MB at a time |
|---|---|---|---|---|
| page cache, growing file | 0.36 ms | 174 µs | 0.55 ms | 11.4 ms |
| page cache, reused file | 0.20 | 110 | 0.37 | 11.6 |
| direct, growing file | 0.29 | 147 | 0.56 | 10.7 |
| direct, reused file | 0.21 | 112 | 0.43 | 10.4 |

I had expected the file system's journal to be behind slow syncs, and planned to fill segments with zeros
ahead of time. The last column says otherwise: a sync waits for whatever else the *device* has not flushed,
however the log writes. The cure had to be in how storage writes. Reusing segments is worth a third, and we do. Direct
writes gain little time, but they keep 30 seconds of log out of the page cache, so we use those too (ca18ed8).

It later turned out that deleting files stalls the device too: see [log-disk.md](log-disk.md). And we do now zero a little
ahead in a new segment, for another reason: [small syncs are quicker](hot-ranges.md#shortening-the-round) if the file does not grow.
