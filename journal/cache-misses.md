# What is left in a save's CPU

**As it stands:** a save costs the servers 3 to 5% less CPU and a client about 2%, with no change to any message or timing. The profiles are flat, and **the targets for the top rate, the median and the client's CPU are still missed**.
The hand-over between a node's thread and its socket threads has a model check.

## The problem

At 15,000 saves a second in memory, a save cost [9% more CPU](second-speed-work.md) than at 7f152596. These are `perf`'s samples of one such run on d05f20d9, over 5 s, with 16 nodes 1 ms apart and their data on tmpfs.

| threads | samples | the kernel's share | the largest item of ours |
|---|---|---|---|
| storage's event loops | 18,600 | 26% | `leaf::first_key`, 5.3% |
| the logs' | 7,600 | 39% | `memmove`, 15%, in five copies |
| the front's | 5,100 | 31% | the allocator, 10% |
| clients' own, with the load generator | 18,300 | 13% | `memmove`, 8% |
| clients' network threads | 14,100 | 48% | `memmove`, 3% |

Going to sleep and waking another thread were 16% of all samples. Most of the rest is at the first touch of memory that is not cached.

**Every run here shared 32 cores with compilers, at a load average of 80 to 120.** That makes cache misses dearer and batches larger than on a quiet machine, and leaves latencies and top rates meaningless. The builds were incremental.

## Each change

No change was timed alone. Each row has the share of a thread's time outside the kernel that goes to the functions which it touches, in one profile before and one after, at 20,000 saves a second.

| change | thread | before, % | after |
|---|---|---|---|
| A leaf's head has 32 bytes. Sixteen were mostly the job's prefix, so a search loaded a leaf at each step | storage | 5.9 | under 0.3 |
| Nodes get the clients' cache of freed blocks, with mimalloc's classes and 8 KiB in each | front | 17.5 | 9.4 |
| The same. Both rows also gain from the next | log | 14.0 | 9.7 |
| Versionstamps are filled in where the batch lies. A stamped value was first copied by the proxy, and again by each log | log | 7.9 | 3.3 |
| A log decides a subscriber's mutation by one comparison, with the prefix that decided the one before | log | 16.8 | 11.9 |
| A client hands out replies 32 at a time, and prefetches their channels and readers | network | 8.3 | 1.6 |
| Its cache of blocks is 127 deep in place of 31, and prefetches the next | client's own | 12.1 | 9.3 |
| | network | 11.7 | 11.1 |
| The load generator's tickets lie together | client's own | 2.8 | 1.6 |

## All together

Both builds ran **at once**, so as to share the noise, each with its own cluster, benchmark and library. Figures are µs a save, in two steps of each of three runs. Every audit passed.

    ledgerline-bench quillbox --unpinned --memory 1GiB --data 150MB --length 6s --warm-up 3s --threads 1 --rate 8000,8000

| | before | after | the means |
|---|---|---|---|
| servers | 415, 443; 429, 422; 432, 422 | 403, 400; 402, 409; 407, 417 | 4.9% less |
| clients | 284, 285; 277, 274; 286, 279 | 282, 273; 272, 269; 277, 281 | 1.8% less |
| servers, again, once the new side also had tenants' rights and the bulk transport | 456, 453; 470, 458; 413, 415 | 439, 445; 446, 435; 411, 399 | 3.4% less |
| clients there | 308, 291; 305, 308; 264, 272 | 299, 290; 292, 298; 260, 270 | 2.2% less |

## No gain, or not tried

- **Searching all of a window's segments before reading any,** so that their misses overlap: 2.7% before and 2.6 after. [The patch](patches/scan-opens-segments-first.patch) applies to the commit that adds this entry.
- **Needless system calls.** We expected a write to an eventfd at each of a node's wake-ups. `strace` showed none, and no read that found nothing. There is often one `epoll_wait` that returns at once.
- **BBR's pacing timers** were under 0.5% of all samples. **Reads of 4 kB under TLS** cost a log no more of its time than plain ones, 7% against 9.
- **Link-time optimisation for `--release`** was not measured again. It is [worth about a tenth](one-node-orders.md), but would link every test binary so, or build RocksDB twice. Packages have it.
- **The 9%** is probably the price of the lower median. [Confirming at the logs](client-confirms.md) alone cost servers 10% and clients 6%, for 1.7 ms.
- **2,000 connections,** on loopback at 8,000 a second, cost the servers 837 µs a save. Sends, reads and sleeps were 44% of storage's threads and over half of the front's socket threads.
  At that price 33,000 a second would take 27 cores. So four fifths of the top rate needs fewer messages for a light client, and not cheaper ones.

## The model check of the socket threads

`models/tests/socket_threads` compiles the shipped `Signal`, `seldom`, run queue, inbox and mover against loom, which tries every interleaving with three preemptions in about 3 s. They take their locks and atomics from `runtime/src/sync.rs`, which the check replaces, so nothing else is built twice.
The loops of `callee.rs` are written a second time there. Sockets, the outbox and library channels are left to the test with real threads.

It found no bug. One of its tests removes the rule for a reader that has come back, and finds a reordering. Each of these, tried once, made it deadlock:

- A turn ends without a look at what socket threads have woken.
- A deferred wake-up is dropped.
- `seldom` wakes its task before it sets its flag.
- A signal keeps a waiter's first waker. That passed until the check also moved a reader that was waiting.

Its first deadlock was loom's own. Loom lets a `swap` overwrite a concurrent `store` that it has not read, as a test of two threads and one flag confirmed. So the check makes each store a swap.
