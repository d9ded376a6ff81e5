# Fewer messages between clients and storage

**As it stands:** a sync's scan brings its records along, a busy client's first reads wait for company while they have time to spare, and one transaction renews a client's lease on restore notices.
Modelled at 139 storage servers and 50 clients, a save takes 3.6 writes at storage, and took 5.3. On one machine it costs the servers and the client 3 to 5% less, and a sync takes a millisecond less.
**The targets of 350 and 260 µs are missed:** at 15,000 a second a save costs 479 and 451.

## The problem

A save comes with two syncs or lists. Each of the three sent its first reads to storage, and half of the syncs then fetched their records. In a large cluster hardly any two of those shared a packet, and on VMs a packet costs 30 µs.

On sixteen nodes at 8,000 saves a second, on a busy machine, `perf` gave in µs for each save:

| | all | kernel | tokio, futures, timers | RPC and codecs | the rest |
|---|---|---|---|---|---|
| storage's loops | 184 | 50 | 20 | 9 | the window has 33, and nothing else over 8 |
| the clients' network threads | 153 | 65 | | about 10 | |

## The storage node that was saturated

[At full size](where-the-time-goes.md), one node had 30,000 to 48,000 reads a second, although its data had been moved away. This explanation is from the code, and has not been confirmed there.

Every sync and list needs the notices of restores, which a client trusts for half a second. Once that ran out, each transaction read them, some twice, until the first answer came. With reads that take 20 to 50 ms, that is 4 to 10% of 300,000 a second.
The notices are system keys, whose shard does not move for its load, and beyond memory they have one home. The slower that was, the more transactions asked it.
It fits the slowest 1% of syncs too. They spent 70 to 150 ms in "own work", which is where that read is charged, and saves spent none.

Now one transaction renews the lease after 0.3 s, and another every 50 ms until an answer has come. In a unit test with 1,000 transactions a second and reads of 20 ms, that is 3 reads a second.

## Each change

`ledgerline-sim --seed 1 --nodes 180 --clients 50 --rate 100000 --round-trip 4000 --data 600 --length 150`, once each. A read version takes 11.5 ms there. Every client uses every server, which is harder than the real job.

| for each save | before | first reads wait for company | and scans prefetch |
|---|---|---|---|
| a client's writes, to the pipeline too | 5.9 | 4.6 | **3.8** |
| storage's writes | 5.3 | 4.4 | **3.6** |
| storage's wake-ups | 6.1 | 5.3 | 4.9 |
| save p50, ms | 34.1 | 34.4 | 34.4 |
| sync p50; p99 | 15.5; 24.9 | 15.7; 26.7 | 12.2; 23.9 |

On sixteen modelled nodes at 12,000 a second and 1 ms, reads have no time to spare, so waiting changes nothing. Prefetching takes storage's writes from 3.4 to 2.7, and a sync from 2.7 ms to 1.9.

Real processes, before and after all three, in turn, three times each on 32 idle AMD EPYC threads. It is `ledgerline-bench quillbox --nodes 16 --data 150MB`, with steps of 6 to 8 s. Figures are medians.
The load generator passes the layer's hint on to the C API, and the job is unchanged. A program that scans and then gets without that option gains nothing from prefetching.

| saves a second | µs a save: servers | of that, storage | client | save p50; p99, ms | sync p50; p99 |
|---|---|---|---|---|---|
| 2,000 | 2,070 to 2,072 | 694 to 672 | 1,269 to 1,235 | 5.8; 8.4 to 5.8; 8.2 | 2.8; 5.2 to 1.9; 3.9 |
| 15,000 | 494 to 479 | 231 to 214 | 473 to 451 | 8.8; 13.7 to 8.3; **17.8** | 4.0; 8.2 to 2.8; 6.9 |
| 30,000 | 309 to 289 | 169 to 154 | 285 to 267 | 14.1; 1,195 to 13.4; 104 | 6.9; 1,133 to 5.1; 70 |
| 10,000 on loopback | 764 to 748 | 310 to 298 | 642 to 610 | 3.7; 6.2 to 3.7; 6.4 | 1.2; 2.5 to 1.1; 2.1 |
| the same over 1,000 connections | 899 to 881 | 459 to 438 | 825 to 804 | 6.3; 54 to 5.8; 45 | 3.1; 53 to 2.7; 35 |

A save's p99 at 15,000 ranged from 12 to 19 ms in both builds. At 30,000 it was 639 to 1,988 ms before, and 95 to 597 after. A thousand connections cost the servers 1.18 times as much as a few, in both.

## Choices

| question | choice | why not the other |
|---|---|---|
| Is a prefetch an answer or a hint? | A hint. Its rows go to the transaction's read cache | An answer must wait for cold rows and other servers, and needs its own rules for conflicts and the transaction's writes |
| How is it proven for an early read? | One probe spans the entries and all that they can point at | A second probe for each sync is 30% more for the resolvers. The span suits rows that change together, and a global index badly, so mapped ranges do not use it |
| Where do reads wait? | In the client's dispatcher, by server | Holding frames in a connection's outbox hides from hedging when they left |
| Which reads wait? | A transaction's first. An early one for what its version takes beyond its server's answer, and another for a quarter of the version's time or half of the answer's, whichever is less. At most 8 ms | A chain of dependent reads would pay at every step |

A sync always prefetches. A program that lists changes and never loads their records pays for up to 64 KiB a page.

## Not built

| | at most, µs a save | why |
|---|---|---|
| One request for a transaction's reads | 6 at storage, and 6 in the client | They already share a write. All of RPC and the codecs are 9 and 10, and one cold key would hold up the rest |
| Warm reads without futures | 0 | They already are answered as they come off the socket. The futures in the profile are the connection's, once for each wake-up |
| Storage sleeps between wake-ups | about 18, argued | It slows every dependent read |
| Cheaper proofs | about 5 | That is all of the resolver's history and directory, at 8,000 a second |
| No home for system keys | | A test of homes then fails, since a new client ranks replicas by its first lookup. Three reads a second from each client are few enough |

**What stands in the way** is the fixed cost. At 2,000 saves a second the servers take 4.1 cores and the clients 2.5, nearly all of it for rounds that are half a millisecond apart. Each further save up to 15,000 costs 235 and 330 µs, and from there to 30,000, as rounds lengthen, 100 and 85.
So the targets at 18,000 a second need longer rounds, which would add about 2 ms to a save.
