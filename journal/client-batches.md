# What a client's CPU goes to

**As it stands:** a client's rounds are half a millisecond apart while the cluster has CPU to spare, and one when it has none. The C library's network thread then also lets work gather (`capi/src/linger.rs`).
That thread no longer polls a read, and freed memory is reused while it is cached. A save costs 6% less at saturation, and the same at 15,000 a second. That is 171 and 351 µs, so **the target of 130 is missed**.

## The problem

One calling thread with its network thread took 0.75 cores at 2,500 saves a second, and 1.15 at 6,850. That is half a core, and 90 µs for each save.
The half core is sleeping, waking and small system calls. The rest is mostly cache misses, at the first touch of anything that the other thread has written. At saturation the kernel has 24%, the library 45%, and the load generator with its checks 30%.

## Each change

Six clients ran at once against one cluster at 1 ms, two of each kind, for 4 s a step. Figures are µs a save.

| | at 2,500 a second | with 200 in flight |
|---|---|---|
| ee025381 | 305, 302 | 162, 171 |
| A read leaves a *receipt*, by which the network thread knows that it is answered (`client/src/handover.rs`) | 300, 298 | 169, 166 |
| And each thread keeps a stack of freed blocks for each size (`runtime/src/real/block_cache.rs`) | 333 under `perf`, 288 | 158, 155 |

The receipt shows no gain in CPU. The allocator's share of the profile is now 3 to 4%, where it was 12, but most of its misses have only moved to the first use of a block.
Three changes were not timed alone: calls' slots in a slab, the load generator's list of completions, and a denser model. The code that they replace had 1, 4 and 1.4% of the profile.

For batching, one cluster had the settings switched between steps of 2.5 s:

| round, ms | the network thread lingers, ms | 1,500 clients: saves a second; µs a save | 15,000 a second: save p50; µs a save |
|---|---|---|---|
| 0.25 | 0 | | 7.57, 6.70; 374, 348 |
| **0.5** | **0** | | 7.53, 6.93; 331, 324 |
| 1 | 0 | 46,400 to 54,300; 165 to 177 | 7.13 to 7.73; 290 to 312 |
| **1** | **0.5** | 46,300, 49,600; 156, 156 | |
| 1 | 1 | 44,700; 153 | |
| 2 | 1 | 44,300; 136 | |

At 42,000 saves a second in an open loop, in four pairs of steps, lingering took a save from 196 to 204 µs down to 185 to 190. Its p99 was 23 to 38 ms with it, and 28 to 74 without.

So 130 can nearly be bought, with about 2 ms on every sync. We did not: the servers got no cheaper, and the clients' cores were not full.
Rounds of 0.25 ms would pass the number of requests up to which [clients confirm their own read versions](client-confirms.md), which saves more.

## All together

`ledgerline-bench quillbox --data 200MB --rate 15000 --clients 1500 --length 3s --warm-up 1s`, data on tmpfs, 32 AMD EPYC threads shared with paused builds. ee025381 and this work on 97fb13d6 took turns. Every audit passed.

| | before | after |
|---|---|---|
| 15,000 a second: µs a save | 314, 334, 350 | 358, 328, 351 |
| save p50, ms | 8.65, 7.20, 7.31 | 7.06, 6.89, 7.08 |
| sync p50, ms | 5.43, 4.55, 4.60 | 4.37, 4.30, 4.39 |
| 1,500 clients: µs a save | 188, 180, 182 | 171, 175, 169 |
| saves a second | 40,900, 45,000, 46,100 | 43,000, 44,800, 45,100 |

**The 255 µs of [earlier runs](first-speed-work.md) were at 33,000 a second on another host.** The fall to 182 is none of this work's doing.

A program that blocks on each future gains no CPU that we could measure. With the Python binding on loopback, in three runs in turn, one get took 172 to 203 µs before and 173 to 242 after, and each of 100 at once 13 to 17 and 12 to 16.
The later build also asks the logs for its read versions, which costs it six more messages.

**Tried, with no gain:** waiting for a round's timer before its first transaction, so that this need not wake the network thread: 312 and 290 µs, against 309 and 312.
**Not built:** running the load generator's transactions inside their callbacks. It would spare the benchmark its second thread, and gain no program anything.
