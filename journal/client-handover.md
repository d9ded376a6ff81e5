# Which thread finishes a read

**As it stands:** in the C API, the network thread only makes a future ready. The thread that asks for the result fills the read cache, notes the conflict range and frees the call's memory.
With fewer copies besides, a save costs a client about 5% less at saturation, and the same at 15,000 a second. That is 254 and 426 µs, so **the target of 130 is missed**. [client-batches.md](client-batches.md) has later work.

## The problem

A Quillbox save, with its two reading transactions, cost a client 270 µs at saturation and 430 at 15,000 a second. By `perf`, at 7,500 a second on half the machine, where it was 386:

| | share |
|---|---|
| the library, on the network thread and on the caller's | 18% and 13% |
| the kernel: sleeping and waking | 18% |
| the kernel: sends, which on loopback include delivery, and receives | 14% and 3% |
| the load generator, its checks and the record layer | 16% |
| the allocator | 12% |
| `memmove` and `memcmp` | 6% |

No function of ours had more than 1%. By valgrind's DHAT, a save made about 300 allocations, of over 100 kB in all.

## What we did

Each row's figures are µs a save, from clients that ran at once against one cluster at 1 ms, each with one thread and 600 or 700 transactions in flight, in two steps of 4 s.
The machine had other work, and two equal clients often differ by 5%.

| change | before | after |
|---|---|---|
| **The handover.** The network thread polls a read only until it has its last reply (`client/src/handover.rs`). The next call on the future concludes it, or else the commit or the end of the attempt does | 203, 198 | 184, 174 |
| The record layer notes a batch's conflicts before its writes, so the client no longer indexes those. Short index entries take no allocation, and a record is not copied to append its list | 203, 189 | 198, 194 |
| The read cache shares a get's large value. A commit's future boxes its rare parts, and waits on one signal, not two | 198, 194 | 211, 214 |
| The load generator reads a value in its future's memory, and asks once for an attempt's read version | 178, 176 | 167, 155 |
| All four | 183, 176 | 157, 169 |
| All four, at 2,500 saves a second, in two runs | 312, 366 | 301, 348 |

The second and third show no gain, and the third was 8% worse in its one comparison. Each client had two cores of its own there, and cores differ. We kept both because they only remove work that DHAT had counted. Neither was timed again.

At full size, 9a91aaf7 and this change took turns on a VM of 32 AMD EPYC threads that ran nothing else: `ledgerline-bench quillbox --rate 15000 --clients 1500 --length 10s --warm-up 3s`.
The new side also syncs with `changes_since`, which sends the same requests. Every answer was right.

| | before | after |
|---|---|---|
| the host kept the cores waiting, s | **51** / 1 / 1 | 2 / 6 / 0 |
| 15,000 a second: µs a save | 439 / 422 / 411 | 428 / 426 / 405 |
| save p50, ms | 13.2 / 10.7 / 10.9 | 11.3 / 11.3 / 10.6 |
| 1,500 clients: µs a save | 294 / 267 / 258 | 254 / 266 / 245 |
| saves a second | 28,400 / 34,600 / 35,200 | 34,400 / 33,000 / 35,800 |

The medians at saturation differ by 5%, about what [the index versions cost](four-rules-cost.md), but the ranges overlap. One cost is that work has moved to the program's threads, which were already the busier.

The official Python binding, on five nodes with no delay, three runs in turn. These are µs of CPU for each item.

| | before | after |
|---|---|---|
| a transaction of one get | 239 to 316 | 290 to 311 |
| of a get and a set | 387 to 486 | 419 to 480 |
| 100 gets at once | 17 to 19 | 16 to 19 |
| 30,000 gets at once | 18 to 22 | 15 to 20 |
| 100 gets of 90 kB | 64 to 82 | 56 to 57 |
| 50,000 sets | 2.3 to 3.3 | 2.3 to 3.3 |
| a scan of 50,000 rows | 3.9 to 4.3 | 3.8 to 3.9 |

One transaction after another took 1.05 ms each, which is the interval between [rounds of read versions](read-versions.md).

## Not taken

| | µs a save without | with | |
|---|---|---|---|
| Prefetching a future and its work as it is woken or read | 178, 166, 168 | 171, 164, 165 | Too little for assembly. [The patch](patches/client-prefetch.patch) applies to 9b073c5a |
| A list of freed blocks for each thread, over mimalloc | 178, 166, 168 | 174, 162, 180 | [The patch](patches/client-free-lists.patch), likewise |
| The same, over glibc | 217, 195, 171 | 202, 191, 218 | |
| mimalloc inside the library, in a program with glibc's allocator | 217, 195, 171 | 189, 187, 195 | It would also hide our heap from valgrind |
| Link-time optimisation in `--release` | 157, 169 | 149, 164 | It stays the `dist` profile |

A program with glibc's allocator took 211 and 227 µs, beside 164 and 192 with mimalloc for the whole process.

## What is left

**A wrong guess:** that memory moving between the two threads was most of the cost. With both pinned to one core, and 400 transactions in flight, a save still took 115 to 130 µs before these changes, and 123 to 156 after.
So that movement is worth about 50 µs at most, and where there is none the handover gains nothing and may cost.

**The cost follows the size of a batch.** One client takes 160 µs a save at 9,000 a second, where its threads sleep 0.4 times a save, and 300 to 350 at 2,500 a second, where they sleep 3.5 to 4.5 times.
There the kernel alone takes 115. The benchmark's threads are between the two, since the cluster is full before they are. Holding requests back would make larger batches, at [a price in latency](c-api-threads.md) that we have refused twice.
What could still help at no such price is fewer stages for a transaction, and one request for several reads.
