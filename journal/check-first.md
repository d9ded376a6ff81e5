# Check first, and leave the races to the order

**As it stands:** proxies send conflict ranges straight to the resolvers, which check them on arrival. Logs tell the proxy that they hold a payload. The sequencer gets a few bytes for each payload, and no round waits for a resolver.
Where two unordered transactions clash, the resolver names the race and the sequencer settles it. The logs still sync after the order, and the sequencer still appends to every team.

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

## On separate machines

The question for a small run: do `scripts/machines` work on real VMs, what does the sequencer carry for each save on a wide pipeline, and whom does a frozen resolver or proxy hold up? One host cannot say, since its processes share their cores and have no network.
