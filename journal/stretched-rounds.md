# Rounds that stretch with the commits under way

**As it stands:** a proxy's rounds are at least 32 µs apart for each commit that it has under way, up to 2 ms. It names that interval with every read version, and a busy client keeps it too.
The C library's network thread then lingers for half of it.
In memory that spares the servers and the clients about a quarter of a save's cost, for 2 to 3 ms. **Beyond memory the targets are missed:** at 18,000 a second a save costs 467 and 317 µs and 26.9 kB, and its p99 is 6 s.

## The problem

[Most of a save's cost was fixed for each round](fewer-messages.md#not-built). At 2,000 saves a second the servers took 4.1 cores, and at 18,000 only twice as many.
Rounds already followed the cluster's load. But that is its busiest thread, and short rounds alone take three quarters of a core on the front's node at 2,000 a second. So the load cannot tell the two rates apart.

## Each change

`ledgerline-bench quillbox --nodes 16 --pipeline-nodes 6 --data 150MB --rate 18000`, on 32 idle AMD EPYC threads, 1 ms apart. It was 39cbf9ce with [a patch](patches/intervals-from-a-file.patch) that set the intervals between steps of 4 s.
Each block is one cluster, and each row one step. Like steps differed by 5%. Intervals are in ms, and an empty cell is the rule of before.

| client | its thread lingers | proxy | also | µs a save: servers | front | logs | storage | client | save p50; p99 | sync p50 |
|---|---|---|---|---|---|---|---|---|---|---|
| | | | | 448, 426 | 85, 79 | 154, 139 | 206, 206 | 421, 399 | 8.8; 23, 15 | 2.9 |
| 1 | | | | 420 | 78 | 136 | 203 | 366 | 8.6; 12 | 2.9 |
| **2** | | | | 393 | 74 | 129 | 186 | 329 | 9.1; 18 | 3.6 |
| 2 | 0.5 | | | 387 | 69 | 126 | 189 | 297 | 10.2; 15 | 4.0 |
| 2 | **1** | | | 375 | 64 | 121 | 186 | 279 | 10.7; 17 | 4.2 |
| 2 | 1 | | commits leave with the client's round | 386 | 69 | 120 | 194 | 286 | 12.1; 19 | 4.4 |
| | | **2** | | 398 | 77 | 114 | 204 | 408 | 9.2; 15 | 2.8 |
| | | 3 | | 385 | 71 | 105 | 206 | 401 | 10.8; 16 | 3.0 |
| | | | clients do not ask the logs | 392 | 79 | 115 | 195 | 354 | 10.6; 16 | 5.1 |
| | | | streams every 3 ms | 394 | 77 | 129 | 184 | 384 | 10.9; 18 | 5.0 |

In the second cluster, commits left with the client's round, unless the row says otherwise.

| client | its thread lingers | proxy | also | µs a save: servers | front | logs | storage | client | save p50; p99 | sync p50 |
|---|---|---|---|---|---|---|---|---|---|---|
| | | | commits leave at once | 445, 442 | 82, 79 | 155, 149 | 208, 213 | 414, 402 | 9.4, 9.0; 17, 15 | 3.1 |
| 1.5 | 0.5 | 1.5 | | 351 | 50 | 112 | 188 | 298 | 10.5; 15 | 3.5 |
| 2 | 0.5 | 2 | commits leave at once | 318 | 46 | 96 | 175 | 287 | 10.7; 16 | 4.0 |
| 2 | 0.5 | 2 | | 309 | 44 | 93 | 171 | 275 | 11.8; 16 | 4.0 |
| 2 | 1 | 2 | | 308 | 44 | 88 | 175 | 256 | 11.9; 17 | 4.1 |
| 2 | 0.5 | 2 | clients do not ask the logs | 304 | 48 | 86 | 169 | 283 | 14.9; 27 | 6.7 |
| 2 | 0.5 | 2 | streams every 4 ms | 314 | 50 | 96 | 167 | 301 | 13.3; 26 | 5.7 |
| 2 | 0.5 | 3 | | 297 | 42 | 82 | 172 | 280 | 12.7; 19 | 4.0 |
| 3 | 1 | 3 | | 291 | 42 | 78 | 170 | 253 | 13.7; 23 | 5.0 |

A third cluster was dearer and noisier: 329 and 292 µs for the fourth row, with a p99 of 44 ms, and 297 and 272 with rounds of 4 ms, whose p99 was 33.

So 2 ms has nearly all of the gain, and more would use up the p99. **We had expected longer streams to pay, and they do not** once rounds are long: reads only wait for them.
Holding commits for the client's round costs a millisecond for nothing that we could measure, so it stays a rule for five proxies or more.

## What the interval follows

| | why not |
|---|---|
| The load of the busiest thread | See above |
| The load of all cores | It is about 30% at 2,000 a second, and under 50% at 18,000 with long rounds, since those lower it. A rule that steep would swing, and suit only this machine |
| Commits a second | A few dozen threads on a fast network reach any threshold, and would lose a third of their rate (argued) |
| A client's own transactions under way | It would slow a closed loop of reads on an idle cluster, which has no rounds to save |
| **A proxy's commits under way** | Chosen. Longer rounds add to that number, but at 18,000 a second only by a third of a commit for each, so it settles. A slow disk or a far log raises it too, and 2 ms then matters little |

A client stretches only by 0.3 ms for each transaction of its last round, so a light one does not wait for company that never comes.

## As it landed

We measured 978ecb93, which also has the one admission rule. Its rounds were not measured by themselves. At 18,000 a second in memory it took 319 to 396 µs of the servers and 290 to 318 of the clients, which is more than the fixed intervals above. We have not looked at how far its rounds stretched.
Beyond memory, at 18,000 a second, the typical second's p99 was 36 ms in the first half minute, 236 in the second, and over 4 s from the sixth. At 12,000 it was 22 to 39 ms, with stalls of about 600 ms in seven half minutes of eight. [Those are the disk's waves](stalls-beyond-memory.md).

`ledgerline-bench quillbox --nodes N --data 150MB --rate 2000,15000,30000`, with steps of 4 to 6 s. The first two columns took turns on one host. The third ran on another, whose costs at 2,000 a second, where nothing stretches, were 7% higher on sixteen nodes. Each cell has a save's median in ms, and the servers' µs.

| nodes | saves a second | eca5f8b1 | 39cbf9ce | 978ecb93 |
|---|---|---|---|---|
| 16 | 2,000 | 5.8 / 5.9 / 5.9; 2,274 / 2,244 / 2,190 | 5.9 / 5.7 / 5.8; 2,129 / 2,086 / 2,148 | 6.3 / 5.9 / 5.8; 2,459 / 2,267 / 2,218 |
| 16 | 15,000 | 9.3 / 9.5 / 9.3; 511 / 502 / 488 | 8.5 / 8.5 / 8.8; 467 / 471 / 479 | 11.6 / 11.5 / 10.5; 403 / 352 / 342 |
| 16 | 30,000 | 14.6 / 19.3 / 14.8; 336 / 312 / 320 | **13.8 / 27.1 / 97.0**; 298 / 298 / 303 | **137 / 22.5 / 17.4**; 330 / 285 / 274 |
| 5 | 2,000 | 5.7 / 5.9 / 5.8; 1,555 / 1,630 / 1,579 | 5.7 / 5.8 / 6.1; 1,516 / 1,581 / 1,612 | 6.1 / 5.9 / 5.8; 1,637 / 1,569 / 1,555 |
| 5 | 15,000 | 8.4 / 8.6 / 8.6; 354 / 351 / 356 | 8.1 / 8.0 / 9.1; 330 / 337 / 350 | 12.2 / 11.6 / 11.2; 306 / 293 / 283 |
| 5 | done of 30,000 | 26,956 / 26,447 / 26,465 | 26,588 / 27,772 / 24,668 | **21,470 / 25,066 / 24,548** |

So [the 12% that five saturated nodes had lost](check-first.md#what-it-costs-a-small-cluster) did not show at 39cbf9ce. Prefetching has taken reads off the front's thread since, which may be why. Whether the last cell is the host's doing, the rounds' or admission's is not known.

## In a wide cluster

Only the cost model has run it: `ledgerline-sim --seed 1 --nodes 180 --clients 50 --rate 100000 --round-trip 4000 --data 400 --length 150`, once each, with ten proxies.

| | 3635a418 | stretched |
|---|---|---|
| a proxy's sends; receives a second | 29,700; 22,000 | 23,300; 18,000 |
| a client's | 8,900; 10,500 | 7,600; 9,000 |
| a storage server's | 2,950; 4,300 | 2,660; 4,000 |
| cores: servers; clients | 44.0; 29.9 | 41.3; 27.5 |
| a save's median, ms | 34.2 | 34.3 |

**Not taken:** with 22 proxies, [clients that follow the proxy's own 3.1 ms](patches/clients-follow-many-proxies.patch) spared it another 11% of its sends. But a save's median rose from 54 to 62 ms, in one modelled run each whose clients were nearly full.

## What is left

`perf` on a busy machine, with rounds as full as at 18,000 a second, found no more large item. In memory, the kernel has 40% of the servers' time, copying 7%, comparing keys 4%, and no other function 1.5%.
In the clients the kernel has under a fifth. The load generator with its record layer has a third, and the library 45%, in which no function has over 3% of the whole.

Beyond memory, with three storage nodes at 4,000 a second, the largest were in µs a save: the collector's walk of the index, 15; searches of its layers and leaves, 20; merging leaves, 9; and page faults and giving pages back, about 20 in all, since nodes of 256 MiB keep no large block.
