# The version window

**As it stands:** the window is a stack of segments, each a tree of our own. One that has aged out goes whole to the engine's thread, and is dropped. Atomic operations become plain writes as they are applied,
and a window that is short of memory shrinks. A scan that passes many dead keys leaves a *gap*, which later scans skip (`storage/window`). Its trees have since become [cheaper](storage-cost.md), [twice](storage-loop.md).

## The problem

FoundationDB spends three quarters of its CPU in storage, about 900 µs for each save, and we want a
third of its total. A save is 13 mutations on each of three servers, and nine reads. A first
estimate for RocksDB under a conventional window was 160 µs for the writes alone.

## The design

The usual window is one ordered map and a queue of what will expire. That touches a mutation three
times on the event loop: to insert it, to write it out, and to remove it. Ours (`fe9170f`) is a stack
of segments of five seconds each. A segment that has aged out is handed whole to the engine's thread,
which writes each key's last value, and is then dropped. The price is five to ten seconds of memory
and of replay after a crash, in place of five, and two trees to ask on each read.

Smaller choices, made by reasoning and not compared:

- **Atomic operations become plain writes when they are applied.** Keeping operands would never make
  the stream wait for the disk, but a read of a hot counter would fold thousands of them.
- **When memory is short, the window shrinks.** Stopping the stream instead would deadlock: segments
  age by versions, which only the stream advances.
- **A copied chunk bypasses the window.** Feeding it in as mutations needs no version for each chunk,
  but a move at 100 MB/s would then fill a gigabyte and take ten seconds to become durable.
- **Sizes come from a sample of rows.** The first engine (`b06e18a`) used RocksDB's estimates. They
  count garbage and miss the window, and at Quillbox's rates either can exceed the live data.

## Numbers

`cargo bench -p ledgerline-server --features rocksdb --bench storage` plays one server's share of
Quillbox without a network: 100 MB, 6,000 saves a second. The figures are µs of CPU for each save on one
server, so triple them for a cluster. The machine was shared, and one binary varies from 40 to 47
between runs, so compare only runs made side by side.

The first version (`6d43e1b`) took 40: applying 12, gets 6, scans 11, and 10 on RocksDB's threads. On
five real nodes a little later, all roles together took 311 µs a save at saturation (one run).

**A hash table beside each tree** (`802554d`) takes gets, atomic operations and overwrites out of the
tree, which is about two thirds of all lookups. Tree searches and `memcmp` led the profile, so I
expected to save a fifth.

| side by side, two runs each | event loop | all threads |
|---|---|---|
| tree only | 30.8, 32.0 | 42.3, 42.9 |
| tree and hash table | 31.1, 31.6 | 42.1, 43.2 |

It saved nothing, and was removed. My reading is that the cost is cache misses and not comparisons: a save's
keys share a prefix, so after its first lookup the rest find their nodes cached, whereas the table
misses on each.

**A tree of our own** (`35abafd`) has 32 keys in a node, and compares eight bytes of each, after their shared prefix, as a number.
I expected a third of the cost. Alone it gained nothing that we could tell from noise: the event loop took 26.3, 31.3 and 30.1 µs
against 30.9, 28.0 and 28.5. On a cluster, searching still took about 20 µs a save on each server, and half of that was the
*first* touch of each node. A miss costs 170 to 270 ns on this machine, and the values that stream through a server push even the
upper levels out of its cache. We kept the tree, because it counts its memory exactly, descends once for a scan instead of twice,
and shares its search with [the cache](storage-cache.md). What should help is to search for all of a batch's keys level by level,
so that their misses overlap. By the profile that is worth 3% of the cluster's CPU, and we have not built it.

**Three more tries** (`58eeb27`), since searching the trees was still an eighth of the servers' CPU. Each row adds to the one before. They ran side by side, ten times, on a busy machine:

| the event loop, µs a save | mean | range |
|---|---|---|
| as it was | 22.4 | 19.6-24.8 |
| a *finger*: look first in the leaf that was found last | 22.1 | 19.4-25.4 |
| keys compared inline, a word at a time, in place of `memcmp` | 22.0 | 17.7-25.4 |
| all of a leaf's cache lines asked for at once | 22.1 | 17.2-24.6 |

I had expected the finger alone to save a tenth. None can be told from noise, and all were removed. They spare the lookups that were cheap already, and not the first one in each folder.

One surprise: `memcmp` against the empty first key of the first shard took a third of all `memcmp` time in the benchmark. An empty
slice points nowhere, and we believe that the processor takes a slow path to suppress the fault of a masked load from there.

## Stalls

The median turn of the event loop is 0.17 ms and p99.9 is 0.6 ms, but the longest were 10 to 40 ms.
I blamed the doubling of one long vector and the freeing of a segment, and made both stepwise
(`38c2097`). The longest turns stayed. Most of them come while the heap grows and take 5 to 7 ms, which
points to this virtual machine backing a fresh huge page. Without huge pages, the CPU cost rose by
up to a quarter and the stalls were longer. `MIMALLOC_PURGE_DELAY=-1` removed most of those after the warm-up in one run
but not in two others, and on a cluster it cost 130 MB a node and p99 was worse. [event-loop-stalls.md](event-loop-stalls.md) has the cure.

## Queues

A consumer that clears from the head leaves dead keys in the window and tombstones in the engine, and
every read of the head would walk both. So a scan or a clear that passes 48 dead entries in a row
records a *gap*: a range that has been empty since some version. Later scans start beyond it, in the
window and in the engine alike. A gap cannot help a reader whose version is older than it, so a queue
keeps a short run of them, with ages that double.

Ten minutes of `bench queue --clients 16` on five nodes (`38c2097`; about 740 pops a second, on a busy machine):

| | first minute | tenth minute |
|---|---|---|
| reading the head, p50 and p99 in ms | 3.2, 9.8 | 3.6, 9.8 |
| polling an empty queue | 3.4, 20 | 3.8, 19 |
| the largest node's resident MiB | 80 | 87 |

I did not run it without gaps. An earlier run, open loop at 4,000 transactions a second on an overloaded
machine, fell behind in its first minute and never recovered, at 11 attempts for each pop. Its memory was flat
and its servers mostly idle, so I blame conflicts among the piled-up consumers, but did not confirm that.

## Lagging replicas

With 12 nodes and 1,500 saves a second (`6452c4b`), one run each, save p99 and the slowest save in ms:

| one server | on tmpfs | on a disk that others were loading |
|---|---|---|
| no trouble, before and after | 8.2 and 30; 9.5 and 16 | 19 and 31; 18 and 41 |
| frozen for 3 s | 8.6 and 14 | 18 and 26 |
| frozen for 8 s | 9.6 and 16 | 62 and 140 |
| frozen for 3 s in every 3.2, for a minute | 9.5 and 21 | 102 and 291 |

No error reached a client, and the server had always caught up within a second. A third run, at
ordinary priority under a load average of 300, had a p99 of 1.7 s in the last case and up to 170 ms without trouble.

## What is left

Large and hostile batches are in [hostile-clients.md](hostile-clients.md), which also ended gaps that clears leave.
