# Check first, and leave the races to the order

**As it stands:** proxies send conflict ranges straight to the resolvers, which check them on arrival. Logs tell the proxy that they hold a payload. The sequencer gets a few bytes for each payload, and no round waits for a resolver.
Where two unordered transactions clash, the resolver names the race and the sequencer settles it. [The order team](order-team.md) has since taken the rest off the sequencer, which the last section below only plans.

## The problem

[At full size](where-the-time-goes.md) the sequencer relayed 790 bytes of every save, which filled its network, and every round waited for the slowest resolver: 32 ms of a commit's 74.
[A skeleton](pipeline-experiments/README.md) showed that tuning would not do, and that checks on arrival beat checks in order.

## What a resolver does when two unordered transactions clash

T has read what U writes. Both have reached the resolver, and neither has a version.

| option | what it needs | why not |
|---|---|---|
| Check in order, with the ranges sent ahead | Nothing new | Every round still waits for every resolver, so a frozen one stops all commits. The skeleton took 88 to 221 ms, against 87 to 159 |
| Refuse T if it comes second. If U does, hold its verdict until T is ordered. This was the plan, and [its model](pipeline-experiments/README.md) passes | Withdrawals after a timeout, since T and U can wait for each other at two resolvers. The dismissal of a frozen proxy, announced in cuts. Answering a loser only once its winner has committed | A frozen or slow proxy's transactions block their keys until it is dismissed. "A slow proxy delays only its own clients" would no longer hold |
| **Pass both, and tell the second of the first** | The sequencer remembers outcomes for a window | Chosen |

The second transaction's order carries the race. If it is the reader, the sequencer looks up whether the writer has committed. If it is the writer and commits, the sequencer marks the reader as beaten. That is exactly the rule of checking in order, applied to the few pairs for which the order matters. It follows that:

- Nobody waits for anybody, so there is no deadlock, no withdrawal and no timer on which progress rests.
- Safety needs no dismissal. A dead proxy's candidates cost races that nobody loses, and expire.
- A resolver may lag behind the cuts, or a read version be ahead of it. It then only names more races. So no check waits for a cut.
- A transaction that another resolver has refused no longer enters the history, as it did before. That removes a kind of needless conflict.
- Losers are answered when their payload's batch commits, as before, so turns needed only one change: a turn first waits, briefly, for the candidates that write its keys.

Two rules keep races few. A reader is refused at once if an earlier transaction of its own payload writes what it read, so a hot key has one candidate in each payload. And it is refused if it meets over 64 writers, which is the one way in which a stalled proxy's candidates can hold up somebody else, until they expire.
A race names a read by its place, and not by its keys, so its size is fixed. A writer of a key that thousands of candidates have read carries thousands of races, once.

**Verdicts expire,** after a quarter of the window, or a whole one on a second check or while commits are slow. At first a slow resolver let the other's verdicts expire, and so got every share twice. That bounds what resolvers and the sequencer keep, and needs no word from a dead proxy. An order whose verdicts have expired, or that went by an earlier routing, is returned, and its transactions are checked again.
The sequencer still holds each read version against the commit's own version, so that no attempt commits later than it could before. Orders list only the read versions that are near either end of the window.

## Finding the candidates that clash

The history's buckets could not be reused. A write there replaces those that it covers, which is wrong before the order is known, and wide reads would be copied into every bucket.
Candidates are in two interval trees, for reads and for writes. Each transaction is one interval around all its ranges, which for Quillbox meets nobody. One that is searched in vain often enough to have paid for it is listed range by range.
`iset` and the other interval crates that we looked at want keys that are `Copy`, or cannot delete, so the tree is our own, of a hundred lines.

A versionstamped key counts as the span of the stamps that it may yet get, and not as its whole prefix. Otherwise a queue's producers would abort its consumers.

## Ordering a payload in parts

With twelve resolvers, a payload of thirty saves has the keys of nearly all. So what has its verdicts is ordered in the proxy's next round, and the rest follows. Each part takes all the payload's indexes and leaves out the others, so logs needed no new format.
A log counts the transactions that decisions have settled, and not a "last part", since the sequencer may take parts out of order. If a resolver is silent for 100 ms while the rest of a payload has gone, its transactions are refused, so that the proxy's room is not held. It then gets no more shares until it has answered, since nothing else would bound its queue.

## Which logs hold a payload

A log must have all of a batch's payloads. The sequencer used to hear from each log, and so mostly knew of all four. An order that leaves with the third answer names three, and a different three each time, so few payloads could share a batch.
The plan gives such a round more rows of batches. We have the order name the fourth log too, unless that was late with the payload before. A batch then lacks three logs only if two proxies lose their links to two different logs in the same round, and that costs a recovery, not a commit.
This will not do once a payload's sync counts toward its durability.

Proxies still take the teams in turn. A home team saves no packet, and loads the teams unevenly unless their count divides the proxies'.

## What it costs a small cluster

`ledgerline-bench quillbox --nodes N --data 150MB --rate 2000,15000,30000 --length 8s --warm-up 3s`, on 16 cores of an otherwise idle VM with 32 AMD EPYC threads, 1 ms apart. The builds took turns, three runs each, and every audit passed.

**By itself,** 736d1930 against the commit before, on a host that withheld up to 134 s of CPU in a run. CPU for each save was level, and so were the medians of sixteen nodes below saturation. But the lone front's thread had more to do:

| | before | after |
|---|---|---|
| five nodes at 15,000 a second: a save's median, ms | 9.7 / 8.6 / 9.0 | 9.6 / 11.2 / 10.0 |
| five nodes at 30,000: done | 25,486 / 24,505 / 23,892 | **23,056 / 20,828 / 21,216** |
| sixteen at 30,000: median, ms | 30 / 49 / 32 | **106 / 993 / 627** |

A profile put about 8% of that thread in the candidates. 2017af21 made three changes together. A check with a single share does not index its reads until another share arrives. One user's saves are compared without being sorted. And a round's appends leave before its cut is recorded.

**Against eca5f8b1,** at 18a36365, which also has the record layer's cheaper sync. This host was quiet.

| nodes | saves a second | median, ms: eca5f8b1 | now | servers' µs a save: eca5f8b1 | now |
|---|---|---|---|---|---|
| 16 | 2,000 | 5.8 / 5.6 / 5.6 | 5.6 / 5.7 / 5.8 | 2,243 / 2,124 / 2,088 | 2,072 / 2,057 / 2,095 |
| 16 | 15,000 | 8.9 / 8.8 / 8.4 | 8.5 / 8.2 / 9.0 | 560 / 484 / 481 | 481 / 481 / 479 |
| 16 | 30,000 | 13.5 / 13.0 / 14.2 | 14.1 / 12.3 / 14.6 | 328 / 325 / 312 | 302 / 295 / 291 |
| 5 | 2,000 | 5.7 / 5.7 / 5.7 | 5.7 / 5.7 / 5.8 | 1,476 / 1,452 / 1,528 | 1,464 / 1,450 / 1,497 |
| 5 | 15,000 | 8.4 / 8.3 / 8.6 | 8.2 / 8.4 / 8.8 | 350 / 349 / 352 | 342 / 343 / 343 |
| 5 | 30,000 | 658 / 56 / 135 | **1,122 / 450 / 802** | 228 / 204 / 218 | 222 / 220 / 225 |

In the last row the front shares its thread with a storage server, and is full. It did 26,902 / 29,947 / 28,951 saves a second, and now does **25,425 / 29,006 / 24,673**. What is left there is the index of writes, and a second copy of each transaction's writes to fill in its versionstamp.
The largest cost on that thread is older: proofs for early reads and the history's directory take about a fifth.

## A wide pipeline on one host

The same two commits by themselves, with `--nodes 26 --pipeline-nodes 20 --unpinned`, which gives 6 proxies, 3 resolvers and 2 teams. **There is no gain here,** where no link is full and no resolver is slow: work moves from the sequencer to the others.

| | at 2,000 a second: before | after | at 15,000: before | after |
|---|---|---|---|---|
| a save's median, ms | 13.2 / 14.0 / 13.0 | 13.2 / 14.3 / 13.1 | 22.9 / 27.4 / 20.1 | 23.3 / 22.5 / 19.3 |
| its p99 | 19 / 28 / 16 | 18 / 27 / 17 | 51 / 70 / 42 | 50 / 48 / 40 |
| the sequencer's cores | 0.66 / 0.64 / 0.66 | 0.59 / 0.59 / 0.59 | 0.63 / 0.59 / 0.65 | 0.56 / 0.57 / 0.60 |
| servers' µs a save | 3,978 / 3,813 / 3,878 | 4,141 / 3,942 / 4,055 | 736 / 657 / 717 | 740 / 720 / 755 |

At a low rate, a wide pipeline takes over twice as long as a lone front. That is the price of having the roles there before the load.

## On separate machines

The question for a small run: do `scripts/machines` work on real VMs, what does the sequencer carry for each save on a wide pipeline, and whom does a frozen resolver or proxy hold up? One host cannot say, since its processes share their cores and have no network.

The run had 30 VMs: 20 for the pipeline with 2 cores, 6 for storage with 3, and 3 clients. It had 18a36365 in the `release` profile, default settings, TLS, a backup, and 1.8 GB of data, which fits in memory. The pipeline was 6 proxies, 3 resolvers and 2 teams.
Each step ran once, and eca5f8b1 did not run beside it, so **this shows no gain in latency or rate**. Every answer was right, and all audits passed. The limit is 13 ms: 5.5 round trips at an idle ping of 2.2 ms, and a sync.

| saves a second, all done | save p50; p99, ms | the sequencer's MB/s in; out | its bytes a save, both ways | its packets a second |
|---|---|---|---|---|
| 4,500 | 35; 68 | 1.3; 2.0 | 795 | 23,310 |
| 12,000 | 39; 101 | 1.3; 2.0 | 290 | 22,648 |
| 18,000 | 50; 448 | 1.3; 1.8 | 181 | 20,149 |

**The sequencer's traffic no longer follows the saves.** It follows the rounds, and is mostly packets' headers. At 12,000 a second:

| a save, ms | half of the clients | 90% | the last | the slowest 1% of the median client |
|---|---|---|---|---|
| queueing | 0.7 | 1.8 | 1.8 | 2.7 |
| retries | 0 | 0 | 0 | 7.3 |
| version | 11.2 | 18.4 | 18.4 | 31 |
| reads 1 | 0.3 | 0.6 | 0.6 | 1.6 |
| commit | 27 | 37 | 37 | 72 |
| **a typical save** | 39 | 60 | 60 |  |
| the slowest 1% begin at | 101 | 214 | 214 |  |

| share of the machine | computing | sending: the kernel, and all else | withheld | idle | disk busy | event loop: median; busiest | packets a second | MB/s in; out; to disk | ping p50; p99 |
|---|---|---|---|---|---|---|---|---|---|
| 3 client | 26% | 27% | 15% | 32% | 0% |  | 16,959 | 28; 19.8; 0.0 | 2.7; 24 |
| 8 log | 8% | 31% | 28% | 32% | 22% | 27%; 29% | 6,851 | 19.8; 19.5; 21 | 3.4; 25 |
| 6 proxy | 11% | 37% | 7% | 46% | 0% | 31%; 34% | 11,095 | 16.3; 35; 0.0 | 2.1; 13.9 |
| 3 resolver | 9% | 26% | 3% | 62% | 0% | 24%; 26% | 6,191 | 4.8; 0.6; 0.0 | 1.8; 16.6 |
| 1 sequencer | 8% | 48% | 14% | 30% | 0% | 30%; 30% | 22,648 | 1.3; 2.0; 0.0 | 3.6; 26 |
| 1 sink | 3% | 15% | 4% | 77% | 0% |  | 1,045 | 37; 0.0; 0.0 | 3.2; 39 |
| 2 spare | 1% | 5% | 4% | 90% | 0% | 3%; 5% | 448 | 0.2; 0.1; 0.0 | 2.3; 14.1 |
| 6 storage | 10% | 23% | 17% | 50% | 1% | 37%; 41% | 7,529 | 20; 14.5; 6.8 | 2.5; 24 |

Of a commit's 25 ms at a proxy, verdicts and the logs' word took 5.6, the wait for a round 0.5, the append 9.3 and earlier batches 1.9. The slowest client's host withheld 31% of its cores, and one log's 60%.

**Packets are what is left.** The sequencer's machine spent half its time in the kernel and the tunnel, at any rate, since rounds lengthen only with the event loops' load, and those were 30% busy. Its ping was 3.1 to 6.2 ms, against 2.2 elsewhere, and each save passes through it six times.

A fourth step of 50 s at 12,000 a second had three faults. No second had under 10,600 saves, and the longest gap in commits was 112 ms.

| fault | what followed |
|---|---|
| A resolver frozen for 6 s | It was dismissed after 0.56 s, with no recovery. The rate and p99 stayed within the step's noise |
| A proxy frozen for 6 s | **A recovery** after 1.0 s, for "a broken link" of the log whose host withheld 56% of its cores. p99 rose to 372 ms. We have not traced it |
| A log killed | One recovery |

## What comes next

1. **Rounds that follow the network.** A machine whose kernel is half busy should count as loaded. That is the cheapest change, and should come before the next run at full size.
2. **The order team,** which takes appends, read versions and answers off the sequencer. `FollowCuts` is already a stream that resolvers pull, so order logs can serve it.
3. **One write of each payload.** The plan syncs a payload to a spool, and writes it again in its batch. Instead the log can sync it as a frame of its segment, and later file only the decision, with the places of its payloads. A batch on disk is then assembled when it is read, and repair still writes whole batches, as frames of today.
   With one team, the cut and its payloads share a write, which keeps a lone front's single sync. The holders in an order must then be exact, and a log must be able to fetch a payload from its team.
