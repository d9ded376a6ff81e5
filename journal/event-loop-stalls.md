# Why a node stops for 7 ms, and which node is full

**As it stands:** a working node keeps the memory that it frees, up to 80% of its budget, and another thread touches fresh memory ahead of it (`cli/src/heap.rs`). The scheduler gets no hints.
There are now two proxies from 12 nodes up, not 16. Stalls that a request can cause are in [hostile-clients.md](hostile-clients.md).

## The problem

At 20,000 saves a second the servers used half their cores, and still did not hold a p99 of 25 ms for minutes. One cause was
[the disk](log-disk.md). But with data on tmpfs the p99 was still 40 to 70 ms.

## Page faults

We traced five nodes, and cut each event loop's time into turns between its calls of `epoll_wait`. Of the turns over 4 ms, most were
one page fault of 7 ms. The allocator gives freed memory back after a few seconds, the VM hands it on to its host, and a huge page then
has to be fetched again. The longest turn, 24 ms, was the giving back itself. A window frees and takes its whole size every ten seconds.

| five seconds of five nodes | turns over 2 ms | over 4 ms | the longest | in page faults |
|---|---|---|---|---|
| before | 61 | 28 | 24 ms | 70 ms |
| keep freed memory, and touch 62 MB ahead on another thread (`b03c992`) | 21 | 9 | 5.6 ms | none |

The first run shared its cores with builds at idle priority, which explains some of its turns, but not its faults.
Earlier we had tried only to keep freed memory, and it was worse: the heap still grew, and faulted, for a minute. Pools of pages for
the window would have left the cache, the logs and the sockets' buffers as they were. The price is up to 200 MB on a working node, so it
touches nothing above 60% of its budget, and gives all back above 80%.

## The scheduler

What remained were waits of 4 ms, one tick, behind the node's own other threads. So we tried hints, on 16 nodes on an otherwise idle VM,
at `9eececb`, one run of 24 s each. Save p99 in ms:

| | at 26,000 a second | at 34,000 |
|---|---|---|
| none, two runs | 32, 43 | 84, 128 |
| a short slice for event loops; `SCHED_BATCH` for RocksDB | 26 | 90 |
| the same with `SCHED_IDLE` | 31 | 142 |
| the first, and each loop pinned to a core | 26 | 127 |

That looked like a small gain, but a second try, below, reversed it. None was kept.

## The front node

Those runs showed the real limit. Storage nodes used half a core, and the node with sequencer, proxy and resolver 0.9. A quarter of that
was `sendto`, and nothing else over a tenth. Earlier we had found that splitting it gained nothing, but storage was then dearer, and could not
spare two nodes. At `4da62de`, 16 nodes, one run of 16 s each, save p99 in ms:

| pipeline + storage nodes | proxies | at 28,000 | 36,000 | 44,000 |
|---|---|---|---|---|
| 4 + 12 | 1 | 34 | 40 | 279 |
| the same, with hints | 1 | 469 | 35 | 479 |
| 5 + 11 | 2 | 25 | 34 | 139 |
| **6 + 10** | **2** | **20** | **26** | **46** |
| the same, with hints | 2 | 30 | 33 | 830 |
| 7 + 9 | 3 | 33 | 24 | 109 |

The 469 and the 33 at 28,000 come from their first seconds, when a cluster at rest met the full load at once. A node now notices work
within a quarter of a second, and stays ready for ten times as long as it has worked.

From 16 nodes up there are now two proxies. That costs a hop at light load: a read version takes 0.35-0.40 ms instead of 0.26-0.32.
We thought of starting with one and adding the second within seconds of a rise in load, but that is a recovery just when the cluster is busiest.
`ledgerline configure --proxies 1` is there for whoever prefers the quick light load.
