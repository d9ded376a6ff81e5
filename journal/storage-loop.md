# Storage's event loop without a cache of its own

**As it stands:** a read asks the window and then the engine, whose index and recent values are in memory. Storage's own cache of pages is gone, and the engine has its memory.
The window is still a stack of segments. Each has a Bloom filter, a tree whose nodes are single blocks of fixed-width slots, and slabs in which a write lies with its key and value (`storage/window`).

That took the loops from 205 to 154 µs a save with data beyond memory, together with the engine's new index. **The target of 100 was missed.** The kernel, the runtime and RPC take over two fifths of what is left, and most of the rest is cache misses.

## How we measured

Two clusters ran at once, one of each build, on eight shared cores each. Each had three storage nodes, 1 ms apart, at 6,000 saves a second: for one node, that is its share of 20,000 in the full benchmark.

- In memory: `quillbox --nodes 8 --pipeline-nodes 5 --data 100MB --rate 6000`
- Beyond memory: `real-conditions --nodes 8 --pipeline-nodes 5 --data 700MB --memory 256MiB --memory-limit 2GiB --rate 6000`, straight after the load

Figures are µs for each save, for all three copies, from five seconds of `perf` on the storage loops. **Each is one run, on a machine that was compiling.** One binary took 97 and 151 in two runs, mostly because
a loop that is kept waiting does more in each turn. Within a pair, the pipeline's loops differed by 2 to 10%, which is the noise. So compare only the two sides of a row.

## The problem

In memory the loops took 129. The window took 38, and most of `memcmp`'s 14. A search waited in turn for a node's prefix, its heads, a key's place, the key, the write and the value.
Beyond memory, the cache took 24 beside its copying and allocation, and applied every write a second time on the loop.

## What each change gained

| change | run | where it shows | before | after |
|---|---|---|---|---|
| Nodes of slots, writes with their keys, and filters | in memory | window, `memcmp` and copying | 59 | 47 |
| A finger on the held ranges; prefetched filter words; one search for a base; no search of system keys' watches | in memory | the loops | 156 | 151 |
| No cache of pages, over the resident index | in memory | the loops | 97 | 100 |
| The cache's tree in place of `BTreeMap` in that index; leaves prefetched | beyond memory | engine, `memcmp` and the standard library | 42 | 35 |
| A read's keys decoded into a reused buffer | in memory | the allocator | 6.2 | 3.7 |
| All of these, with the resident index and io_uring | beyond memory | the loops | 205 | 154 |
| The same | beyond memory | all threads of the storage nodes | 373 | 255 |

The second and third rows are within the noise. Deleting the cache gains nothing on the loop in memory: a search of the engine costs what one of the pages did. It holds each row once, and removes 1,500 lines.
The loops now also submit cold reads themselves, which other threads used to do.

Other shapes, in transactions for each server CPU-second, on five nodes at a fixed rate, before any of this and after the third row:

| `ledgerline bench` | before | after |
|---|---|---|
| `mix --style scans` | 23,600 | 24,900 |
| `mix --style reads` | 11,100 | 11,700 |
| `mix --style saves` | 856 | 1,019 |
| `queue` | 632 | 657 |

One segment alone, the old and the new in turn in one process, in ns for each row, the best of seven. Every get is a hit, so the filter only costs here.

| old, new | put | get | scan | reverse scan | range clear |
|---|---|---|---|---|---|
| keys like the job's | 307, 184 | 185, 171 | 73, 29 | 75, 34 | 48, 92 |
| 8-byte keys at random | 380, 234 | 362, 191 | 126, 33 | 111, 25 | 78, 54 |
| 8-byte keys in order | 267, 175 | 89, 84 | 28, 23 | 34, 18 | 22, 25 |
| values of 100 kB | 2,630, 2,650 | 87, 86 | 15, 16 | 19, 14 | 25, 24 |
| 1 kB keys that differ early | 779, 583 | 495, 424 | 78, 63 | 28, 21 | 20, 29 |
| 1 kB keys that differ late | 796, 929 | 387, 789 | 90, 61 | 34, 24 | 20, 31 |
| paths of three 60-byte parts | 835, 1,240 | 665, 1,410 | 82, 39 | 58, 32 | 23, 39 |
| 1,000 keys, overwritten | 115, 143 | 103, 137 | | | |

**So some things in the window are slower**: a get of a long key that shares long parts with others takes twice as long, a cleared row up to 45 ns more, and a key in a tree that is all cached about 30 ns more.
Long keys take a third less memory. The first table predates the search in two rounds, below.

## Long keys, later

Ties are now settled by a binary search with branches, so that the next key loads while one is compared, and a key of over 80 bytes skips the finger, which mostly failed.
In ns for a put and a get, the best of 28 on a busy machine, where runs differed twofold:

| | 7f152596 | before | with branches | and no finger |
|---|---|---|---|---|
| paths of three 60-byte parts | 644, 906 | 1,187, 1,477 | 897, 1,091 | 705, 806 |
| 1 kB keys that differ early | 401, 324 | 350, 525 | 365, 599 | 326, 496 |
| 1 kB keys that differ late | 385, 273 | 656, 523 | 649, 606 | 573, 483 |

Paths are level again, and **gets of 1 kB keys are still 0.2 µs slower**. In a later profile the window was under a tenth of the loop, and sleeping and waking a fifth.

## What failed

- **We expected the new tree to cost a third of the old one.** It costs four fifths. Prefetching a node's 17 lines stalls for about as long as the miss that it saves.
- **A binary search of whole slots, without branches,** compiled to 200 instructions that waited for each other. Two rounds of independent comparisons of their high halves take 10 to 25% less for short keys.
- **These did not cure long keys**: a compact copy of the separators, prefetching all tied keys, or hashing only a key's ends. We believe that they wait for keys which are now scattered among the writes.
- **Nodes of 16 slots**, to halve those lines, took the window from 27 to 35 in memory, and from 22 to 26 beyond it. The tree is deeper, and the finger on the last parent fails twice as often.
- **The first filter cost 3 µs in inserts alone**, since each missed the cache. A key's word is now prefetched, and set four keys later. Lookups still cost 2.5.

## Not built

These gains are estimates from the profile.

| | at most | why not |
|---|---|---|
| One multi-version tree for the window and the index | 10 | It would spare the filters, and a scan's search of each segment. But every write would edit a leaf of the whole index on the loop, and the engine's writer takes 100 µs a save, those edits included |
| Finding a batch's leaves ahead of its writes | 2.5 | That is all that writes wait for their leaves |
| Sharing values with the stream's buffers, and decoding in place | 2 | A small value would keep a whole buffer alive, outside the window's budget |
| Folding atomic adds without their bases | 5 | The engine now answers for bases inline, so they make no trip to another thread |
| Keeping freed blocks of over 1 MB on a tight node | 3 | Most page faults are now the writer's, 2.3 a save while its cache grows. It would risk `--memory` |
| Fewer timers and signals for each round of the stream | 2 | The follower's checks of the history rely on being polled with it |

## Where the limit is

Beyond memory, of 154: the kernel 43, the window 26, the engine's lookups 22, tokio and futures 13, the rest of storage 10, RPC and codecs 9, copying and comparing 9, the allocator 6, and 16 elsewhere.
A get that reaches the engine waits for memory about eight times in a row: the filters, two or three nodes of the map, its slot, the leaf, the table of values and the value.
Only answering many reads together could overlap those, and a loop now has a few in each turn.
