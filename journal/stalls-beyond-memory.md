# The stalls beyond memory

**As it stands:** the stalls of `real-conditions` are [the disk's waves](disk-waves.md), which come every 34 s and which eca5f8b1 meets too. The disk binds: in its slow spells it takes about 430 MB/s, and 18,000 saves a second need 480 to 520.
**No rate has held a p99 of 25 ms for ten minutes:** 10,000 had 496 ms, and the one run at 8,000 had a host that withheld five cores. A team of logs that outlasted the load cost CPU and memory, and now goes. It was not the stalls' cause.

## The problem

[One run](stretched-rounds.md#as-it-landed) had a p99 of 442 ms at 12,000 saves a second, and a node at 265 MiB of its 256. We suspected this release's flushes, collector, log segments and admission.

## The method

[A script](patches/stall-probes.patch) ran beside the benchmark. Every 20 ms one process wrote 4 kB to a file of its own and synced it, which is *the probe*. Others read the device's counters, the time that the host withheld, the kernel's stacks of waiting threads, and the nodes' metrics.
A, B and C are three otherwise idle VMs of 32 AMD EPYC threads, with one virtio disk each. **Rows of different VMs cannot be compared.** Every answer was checked, and no data was audited afterwards.

## The disk's limit

`fio` alone on A, once, with direct I/O in a file of 24 GiB:

| | |
|---|---|
| writes of 512 kB in order, four in flight, a sync after sixteen, for 100 s | **330 to 570 MB/s for 82 s, typically 430.** 1,240 to 2,100 for the other 18 |
| random reads of 4 kB, 64 in flight | 87,000 to 105,000 a second |
| random writes of 4 kB, likewise | 8,000 to 32,000 a second, typically 12,000 |

At 29 kB a save, 430 MB/s are **14,800 saves a second.** Beside the job's reads, syncs and discards it is less. In the seconds in which a request took over 3 ms, each step's median was 160 to 320 MB/s, and mostly about 300, which are 10,000 saves.

## The runs

| VM; build | offered, for | save p50; p99, ms | a typical second's p99 | the probe's p50; p99; most, ms | MB/s written | cores withheld |
|---|---|---|---|---|---|---|
| A; eca5f8b1 | 12,000, 110 s | 8.7; **34** | 14 to 18 | 0.7; 11; 39 | 303 | 0 |
| | 12,000, 110 s more | 9.2; **110** | 15 to 20 | 0.8; 18; 106 | 336 | 0 |
| A; 6002e73c | 12,000, 110 s, twice | 174; 3,121, and 373; 9,904 | over 200 | 4.8; 32; 170, and 8.8; 82; 178 | 278, 289 | **15** |
| | then 18,000, of which 14,761 were done | 18,842; 30,523 | | 22; 81; 188 | 422 | **9** |
| | then 12,000 | 20; **473** | 27 to 62 | 1.4; 48; 317 | 365 | 0 |
| B; a first form of the fix | 12,000, 72 s, twice | 9.4; **301**, and 9.7; **215** | 14 | 0.6; 3; 103, and 0.7; 19; 94 | 293, 301 | 0 |
| | **10,000, ten minutes** | 9.0; **496** | 14 | 0.7; 19; 330 | 281 | 0.1 |
| C; d9bad5fd | **8,000, ten minutes** | 14; **1,341** | 30 | 1.0; 10; 172 | 223 | **4.8** |
| | then 12,000, 68 s, three times | 10.6 to 11.0; **239, 91, 151** | 16 to 17 | 0.8; 17 to 24; 121 | 346 | 0 |

**The stalls keep the disk's time.** At 10,000 they came at 309, 344, 378, 412, 446, 478, 513, 547, 581, 615, 651, 685 and 722 s, and lasted one to three seconds. The device then had up to 256 requests in flight, and moved less than before. Those of eca5f8b1 came at 181, 217, 254, 289 and 322 s.
The first three minutes had none, while the collector had little to do and 260 MB/s or less were written. So steps of 40 s after a load can miss them.

| all seconds of B | count | with a p99 over 25 ms | over 100 ms |
|---|---|---|---|
| the probe took over 20 ms in it, or in the one before | 232 | 212 | **91** |
| it did not | 935 | 80 | **0** |

The probe also waits behind the cluster's own requests, so by itself it shows only that the time goes at the disk. That the disk slows by itself rests on `fio`, and on the bytes falling while the queue grows.
**Whether this release rides a wave worse than eca5f8b1 is not settled:** their only runs on one VM had different neighbours.

At 8,000 the disk had one slow second in 599. But the host withheld cores throughout, and p99 followed that. In one of the two stalls that we looked at, the front's thread was full. We did not trace its worst second, of 1.7 s.

## The second team

The bulk load calls for a second team of logs. Six pipeline nodes have no room for it, so three logs go to nodes with shards. eca5f8b1 gave it up when the load ended. Since [teams go by a fading peak](roles-in-place.md#counts-by-machines-not-by-load), it stayed for the whole run.
On B, `configure --log-teams` changed the count between steps of 72 s at 12,000:

| | two teams | one |
|---|---|---|
| the servers' µs for a save | 580, 575, 580 | 530, 533, 542 |
| disk requests | 1.62, 1.58, 1.64 | 1.33, 1.34, 1.37 |
| kB written | 30.9, 31.2, 30.7 | 30.0, 29.9, 29.3 |
| the largest node, MiB | 239, 253, 247 | 235, 246, 241 |
| save p50, ms | 11.9, 13.4, 12.7 | 11.3, 11.9, 11.4 |
| save p99 | 252, 770, 398 | 210, 1,017, 634 |

So it was a regression in cost, and **we were wrong to take it for the stalls' cause.** Such a team now goes once the bytes have been under a third of their peak for ten seconds (d9bad5fd). On C that took two recoveries in all, and the largest node peaked at 234 MiB.
1c148dce has since narrowed the rule, and has not run in this benchmark. **A node with both shards and a log can still pass a budget of 256 MiB:** one had 256.3 on B.

| not taken | why |
|---|---|
| No memory of the peak for such a team | Small commits that fill a log's thread would add it and drop it in turn (argued) |
| Scale the peak by the present bytes | The first form. Dips in one bulk load of two dropped the team twice, for four more recoveries |

## Admission

In a wave, read versions wait at the proxy, so syncs are as slow as saves. On C we switched the window and the limit off in every other step of 68 s at 12,000:

| | as it is | no admission |
|---|---|---|
| save p99, ms | 239, 91, 151 | 224, 95, 268 |
| save p99.9 | 340, 160, 340 | 519, 265, 436 |
| sync p99 | **170, 53, 110** | 14, 9, 17 |

So admission does not cause the saves' stalls. But **it passes them on to transactions that only read,** whose p99 was 10 to 12 ms at eca5f8b1. A proxy cannot tell those from writers when it gives out a read version.

## What is left

- Let flows that do not commit pass a window that commits have filled.
- Only fewer bytes or a steadier disk can end the stalls. [Their counts](terabyte.md#garbage-against-disk-space) leave no way to 18,000 on this one.
- Ten minutes at 8,000 on a quiet host, which the disk should allow.
