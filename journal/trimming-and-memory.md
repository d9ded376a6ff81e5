# A dead server, the logs, and memory

## What a dead server pins

The design would have logs compact old segments down to the ranges that lack three durable copies. We
did not build that. A dead owner holds back the trim point until its shards have been given to others,
which begins after 20 s, or at once if a new disk appears at its address. A server that is up but only
loses ground is replaced in the same way, since it would pin the logs just as well.

It cannot be replaced only if fewer than three machines are left that can take data. Then every shard
lacks a third copy, so compaction would free nothing. The logs are that third copy, and we keep them:
the cluster stops taking commits when their disks are full, rather than acknowledge what P1 does not
cover. Adding a machine ends it.

Compaction would still help in two cases, in which the logs now keep everything: during a long repair,
and while all three owners of some shard are down.

## Memory

`cargo bench -p ledgerline-cli --bench scenarios -- memory` loads eight nodes whose budgets add up to a
fifth of the data with its copies, and keeps one down for five minutes without replacing it. The figures
are the kernel's high-water marks, with a budget of about 430 MiB.

| | peak MiB |
|---|---|
| shares of the whole budget: engine 45%, window 25%, log 10% | 710 |
| and RocksDB on mimalloc instead of glibc | 722 |
| three nodes, a shorter load: as above | 691 |
| without huge pages | 633 |
| huge pages, but free pages returned after 10 ms | 627 |
| without huge pages, free pages returned at once | 540 |
| shares of 0.7 × (budget − 160 MiB), allocator as it comes (50ec17d, kept) | 316 |

Our first guess was glibc's arenas, which held 475 MB for an engine allowed 193. Changing the allocator
only moved the excess. Even with no slack at all the node was over, so the shares themselves were wrong:
by our reading of the code, a segment on its way to disk exists three times, in the window, in a write
batch and in a memtable. Smaller shares need no tuning of the allocator, and the kernel's page cache
makes up for the engine's.

The whole scenario at 50ec17d, on a machine far too busy for its latencies to mean anything: 20.4 GiB on
disk, and at most 0.78 of the budget, also with the server down. It caught up in 64 s. Every answer and
the audit were right; our time limit ended the run during the comparison of replicas.

A budget of 256 MiB or less has not been measured, and is unlikely to hold under a bulk load.

## The log's index

Reading the code for this, we saw that a log kept about 90 bytes for each batch on disk: at 2,000 batches
a second, 650 MB for each hour of being pinned. Old batches now have one entry for each megabyte, which is
also read in one go for a server that is catching up (ae4cc0a).
