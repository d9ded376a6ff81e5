# What a node costs at rest, and a small budget

**As it stands:** the engine's readers start on demand, an idle node gives memory back and wakes seldom, and a node at rest keeps its caches. A working node [keeps what it frees](#keeping-freed-memory-at-256-mib) up to nine tenths of its budget.
With 192 MiB or less, freed memory goes back at once, and less than 128 MiB is refused (`cli/src/heap.rs`). [docs/memory.md](../docs/memory.md) explains the budget. Most figures here are from before the present pipeline, probes and storage layout.

An idle node should take at most 30 MB and 0.5% of a core. [A thousand](stalls.md#a-thousand-nodes) nearly did, but ten took 1.2% and 145 MB each.
And nodes with a budget of 128 MiB reached 200 to 450 MB. All figures here are from tmpfs, on 8 cores of a busy machine, and each is one run.

## Where the memory was

We suspected the caches. But by the allocator's own profiler, nodes with a heap of 90 to 145 MB had only 20 to 34 in use. So we walked its pages, with their owners.

| cause | size | change (0ca9528) |
|---|---|---|
| Each thread keeps a page for each size of block that it has used, however empty. The engine has eight readers | 5 to 8 MB each | They start on demand and end after 2 s without work. A small engine has fewer. RocksDB's own threads tidy up after each job |
| The allocator gave back only whole huge pages, so one live block kept 2 MB | about 25 MB | An idle node gives back the parts too |
| A node kept all it had freed, in huge pages, until it was near its budget. A small one was past that before it looked | | With 256 MiB or less there are no huge pages, and whatever is freed goes back at once |
| A connection kept up to 3 MB of buffers after one burst | 7 MB with ten nodes, and more with more | Large buffers are on a lease of 250 ms (a8635b4) |
| The line of handshakes kept the last 2,048 finished tasks | 7 MB | It drops them |

The buffers took three tries, with Quillbox on five nodes.

| | saves per server CPU-second, against the old build |
|---|---|
| free a buffer after each write (0ca9528) | 9% fewer, in six noisy pairs of runs |
| keep it until the connection has been quiet, with a timer for each wait (1afe69d) | 2% fewer, in each of three pairs that ran at the same moment |
| one timer for each lease (kept) | 1% more, 1% more and 3% fewer, likewise |

`bench latency` did not move with either of the first two, and was not run again with the third.

## Keeping a small budget

Five nodes, a bulk load of 300 MB, Quillbox with 1,000 clients, and then transactions of 10 MB.

| budget | freed memory goes back | saves per CPU-second | peak MiB | with the large transactions |
|---|---|---|---|---|
| 128 MiB | as before | 2,330 | 177 | 276 |
| | after 400 ms | 2,120 | 115 | 200 |
| | after 40 ms | 1,790 | 111 | 163 |
| | **at once** | 1,680 | 89 | 132 |
| 256 MiB | as before | 2,610 | 216 | 292 |
| | after 400 ms | 2,400 | 160 | 238 |
| | **at once** | 2,220 | 131 | 164 |
| 257 MiB | near the budget, like any larger one | 2,480 | 207 | 266 |

Whoever gives a node so little needs the bound more than the speed, so we pay 15 to 28% for it. The largest transactions still take
128 MiB, and 257, a few percent over. Less than 128 MiB cannot be kept, and is now refused. Tests that want tiny caches pass `--overrun-memory`.

In `crowd` the highest peak of any node is now 84 MB with 10 nodes (it was 198), 85 with 100, 99 with 500 and 91 with 1,000.
The bound is not enforced for connections: each still takes about 10 kB that nothing counts.

## Keeping freed memory at 256 MiB

Under real conditions, sixteen nodes of 256 MiB took 340,000 page faults a second at saturation. `ledgerline-bench real-conditions --keep`, steps of 20 s after a restart, one run each unless two are given. The hosts withheld 0.1 to 0.9 of a core.

| freed memory goes back | faults a second | saves a second at saturation | for each CPU-second | peak MiB |
|---|---|---|---|---|
| at once | 340,000 | 15,000 | 1,040 | 199 |
| as for larger budgets, but nothing is touched ahead | 18,000 | 16,900 | 1,170 | **256.5** |
| the same without huge pages | 27,000 | 14,500 | 1,140 | 253 |
| *with universal compaction:* at once | 370,000 | 15,100 | 1,140 | 192 |
| after a second | 12,000 | 19,900 | 1,430 | **269** |
| as for larger budgets | 15,000 | 20,100; 15,300 | 1,470; 1,410 | 250 |
| *on a later build:* at once | 350,000 | 15,700; 15,300 | 1,170; 1,170 | 204 |
| **beyond nine tenths, checked every 25 ms, largest ranges first**, with [fewer flushes](storage-layout.md#keeping-up-and-compacting-less) | 21,000 | 18,700; 18,300 | 1,300; 1,270 | 239 |

A storage node has 130 MB in use, and reaches 200 within a second if it keeps what it frees. We think that the allocator's partly used pages, of 35 threads, are then carved from memory that is already resident.
A look every 250 ms was too late to hold the budget. The price is 300 to 600 MB less for the kernel's cache of the indexes, of 4 GiB.

That policy then failed the test in which many change feeds are sent large commits, with 272 MiB. So a node with little room takes no huge pages, and gives back large blocks at once. For blocks from 3 MiB, nine
runs peaked at 164 to 240 MiB. From 1 MiB, as it is now (46173b45), ten peaked at 169 to 201. One run under real conditions then did 1,405 and 1,315 saves for each CPU-second, and peaked at 229 MiB.

An earlier trial at 257 MiB had shown only 4%. There the pipeline's nodes also touched 62 MB ahead each, which a node now does only with 384 MiB to spare.

## Where the wake-ups were

A wake-up costs 70 to 110 µs in this VM, and tokio wakes twice for most timers beyond 64 ms. The median node of ten woke 100 times a second, and now does 40 times (9cc95c5, 3008334).

| each second | before | now |
|---|---|---|
| naps, which test for [starvation](starvation.md) | 18 | 2, until the node works or one is late |
| idle batches, each of which wakes a log three or four times | 10 | 4 |
| heartbeats | 10 | 10 |
| looks at the heap, and the log's upkeep | 6 | at most 2, at the same moments as the pings |
| inventories; polls of the assignment | 3.3; 0.5 | 1; 0.125 |
| commits of the trim point | 1 | 0.2 |
| pings on a connection where replies flow | 1 | 0.1 |

The price of fewer batches is that an idle cluster's read version may be 250 ms old, so its transaction has 4.75 s. Heartbeats stay, because they are how a freeze is noticed.
Six kinds of freeze left gaps of 407 to 717 ms before, and 408 to 718 after. A starved log or proxy is replaced as soon as it was.

## The result

`crowd`, the median node. The `dist` build is the one to deploy, and `release` has 3 MB more code.

| nodes | build | empty | with 100 MB of data |
|---|---|---|---|
| 10 | `release`, before | 1.12%, 27.1 MB | 1.81%, 144 MB |
| | `release` | 0.48%, 25.9 MB | **1.00%, 54.6 MB** |
| | `dist` | 0.49%, 22.7 MB | **0.79%, 52.0 MB** |
| 100 | `release` | 0.12%, 25.6 MB | 0.41%, **34.1 MB** |
| | `dist` | 0.11%, 22.6 MB | 0.36%, **30.8 MB** |
| 1,000 | `dist`, at 1afe69d | 0.09%, 22.5 MB | 0.18%, 24.2 MB |

In the simulator, an idle node sends 5,000 bytes a second among 10, 3,100 among 100 and 2,800 among 1,000.

A thousand nodes are too many for 8 cores. That run went on to do 80 to 120 saves a second, and ended with hung transactions. The old build did not get its 2,000 clients connected there in two minutes.
Five hundred passed, as overloaded as [before](stalls.md#a-thousand-nodes).

## What is left

**Ten nodes with data miss both targets, and a hundred just miss the memory.** Each of the ten holds 29 MB, and has 12 of it in its cache, beside 20 MB of program.

We tried having a server at rest drop all its caches. Storage nodes with 128 MiB then took 32 to 34 MB in the `release` build, still a miss. And on nodes with 2 GiB, the first
second of 6,000 saves after a rest had a p99 of 13 and 16 ms, against 7. A cache is what the budget is for, so we did not keep that. With 2 GiB and 30 MB of data,
a storage node is down to about 70 MB after two minutes, and a pipeline node to 27.

Of the CPU, the scenario's ten seconds begin three after the last move, and so include the last flushes and compactions. When the moves happened to trail off, it was 0.66%. The rest is a log's share
of the heartbeats and of the idle batches. Fewer of either would slow the noticing of a freeze, or shorten transactions further.
