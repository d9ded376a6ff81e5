# A dead server, the logs, and memory

**As it stands:** a dead owner holds back the trim point until its shards have been given to others, if need be to a *fallback server*, or it is declared lost. Logs are never compacted.
Backups and change feeds can [hold](log-cursor.md) them for a limited time too. Memory is divided into shares that add up (`host/src/memory.rs`), which have replaced the percentages below.

## What a dead server pins

A dead owner holds back the trim point until its shards have been given to others, which begins after
20 s, or at once if a new disk appears at its address. A server that is up but only loses ground is
replaced in the same way, since it would pin the logs just as well. At first that was all, and an owner
that could not be replaced pinned the logs until their disks were full and commits stopped.

| option | why, or why not |
|---|---|
| Compact old segments down to the ranges that lack three copies, as first designed | It only postpones. With N servers the dead one has 3/N of the writes, so the logs still grow without bound, and with three they grow as fast as ever. That is the likeliest case, since larger clusters have somewhere to repair to |
| Compact them by key too | Bounded by the data, but it is a second storage engine inside the log, and one that helps only if the dead disk returns |
| Trim anyway when the disks run low | Acknowledges commits that end up with two copies, without anybody having agreed to that |
| **Stand-ins** | Built |

What decided it: *nothing commits without logs on three machines*. So whenever the logs are growing, there is
a third machine with a working disk, and only its class kept the shards off it. Nodes of the pipeline
class now run a storage server that is normally empty. Repair uses one only for a shard that has lost an
owner and that no other server could take even once its present copies are done. The team counts as unfit,
so the ordinary repair hands the shard back. That is a better third copy than the log was. A log has no
base to be replayed on, so it saves nothing unless the dead machine returns; a stand-in is whole.

A stand-in fills at most half of its free space. The logs stay pinned until the *last* shard is repaired, so
one that filled its disk and still did not finish would only have stopped commits sooner.

What is left is a cluster with no room for three copies of its data. There the logs stay pinned, `status`
says so from the start, and in the end commits stop. `declare-lost` takes the dead owner out of the map,
provided that another has the shard, and so frees the logs: the operator has said that the disk they would
be replayed on is gone. Compaction by range would buy N/3 times as long in that case and in a long
repair, and is still not built.

On real processes (0111098, data in memory), with three pipeline nodes and three for storage at 5,000 saves a second, we killed one
of the latter. Every shard had three copies again within 25 s, of which 20 are the wait for it to return. Each log peaked at 1 GB and
then stayed at 0.68. Save p99 was 36 ms during the copy, and 10 before and after.

`sim/src/staged/dead_owner.rs` stages both cases. In the first it waits for the trim and then destroys the other two
owners too, so that the stand-ins have the only copy. Three mutants (`shards-no-stand-in`,
`shards-trim-past-irreplaceable`, `shards-lost-owner-pins`) each remove one rule, and the planner's unit tests catch all
three. Random storms seldom go so far: 26 seeds in 2,000 called on a stand-in. 400 seeds of the staged story passed (e456e39).

## Memory

The budget now has one home, `host/src/memory.rs` (72b043f). Its shares had been set in eight files, and added up to 146% of what the roles were given, which was safe only because
they were given little: a quarter of 256 MiB. They now add up to 100%, of 88% of all but 80 MiB. With 2 GiB storage has about what it had, and with 256 MiB twice as much. We thought of lending
the shares of roles that a node does not host. But roles arrive within milliseconds, and under one limit for the machine the kernel puts the unused memory to as good a use.
The rest of this section is the earlier history.

`ledgerline-bench memory` loads eight nodes whose budgets add up to a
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

The engine's 45% has since become 25%, and [the cache of pages](storage-cache.md) has another 25% (now [37%](beyond-memory.md)). A working node also
[keeps what it frees](event-loop-stalls.md#page-faults). The figures above are from before both. With both, at 01adc25, a
smaller run (4 GB before copies, 286 MiB a node, a server down for 40 s) peaked at 0.91 of the budget, and all replicas agreed.

With the cache at 37%, at 99d2e1e, on an idle 32-core VM with a real disk, `memory --data 4GB --outage 10s` peaked at **0.94 of the budget**: 222 to 269 MiB of 286, all
by the end of the bulk load. The server caught up in 0.4 s, the audit passed and all replicas agreed. That is one run, and little is left in hand.

A budget of 256 MiB or less did not hold, and [now has rules of its own](footprint.md#keeping-a-small-budget).

## The log's index

Reading the code for this, we saw that a log kept about 90 bytes for each batch on disk: at 2,000 batches
a second, 650 MB for each hour of being pinned. Old batches now have one entry for each megabyte, which is
also read in one go for a server that is catching up (ae4cc0a).
