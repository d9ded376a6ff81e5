# One admission rule

**As it stands:** each proxy keeps a window of transactions in flight, as many as end in the latency that is wanted, and limits the rate only for the controller's backlog. Two gates, for ordinary work and for spare capacity, share that among clients.
The queue of an overload stands in the client, where transactions that have used too much of their timeout go last. [The guide](../docs/pacing.md) has the targets.
**An overload gets 79 to 92% of the top rate, where the aim is 90%.**

## The problem

No queue knew its callers' deadlines. With a timeout of a second, 23 to 56% of the top rate was useful at three times that rate, and 3% at ten. After a surge with prompt retries, 1 to 67% of half the top rate got done, for good.
Admission counted transactions, so a heavy hitter, its allowance, two more allowances and a third limiter made up for their unequal costs. Each had a cliff of its own.

At full size, one log of 32 that was reported as saturated made every proxy steer its queueing delay to 8 ms, on machines whose idle commits vary by more than that. The load was held at 150,000 of 250,000 saves a second.

## The window

A steered rate, below, came first, and reached about 80% with timeouts. On a busy host, with the same load as there, we looked for the rest:

| offered; timeout | useful | the servers' cores in use, of 1.6 at the top rate | CPU for a useful commit, of 240 µs | timed out in their commits |
|---|---|---|---|---|
| 3 times; none | all | 1.6 | 227 µs | |
| 3 times; 1 s | 83% | 1.2 | 240 µs | 17,000 of 70,000 |
| 10 times; 250 ms | 38% | 1.1 | 483 µs | 41,000 of 64,000 |

So capacity lay idle while the rate swung, and what was let in died. A refused transaction came back as a retry, went first, and began with too little time left.

| step | what it showed, in the stories of `surges.rs` unless stated |
|---|---|
| A window of transactions, not of cost | It needs no price for a read-only transaction, and a large commit does not fill it. Cost still decides whose turn it is |
| Late transactions go last in the client, in place of being refused | They make no retry and no message. Those that timed out in their commits at 3 times and 1 s fell from 17,000 to 266, on real processes |
| A client keeps fewer requests in flight while some are refused, and reads nothing early while it is limited | Not measured by itself |
| Telling clients to keep rounds small only while a gate has debts | The gate is open for moments, and rounds of 128 then overran a window of 60: 26% of the top rate with prompt retries, and 121% once the advice lasted a second |
| A usual latency that rises whenever nothing is reported as saturated | Batch work raised it until others' p99 was 211 ms, from 3. It now stays while batch work is held and gets more than a trickle: 9 ms, at about 80% of the top rate |
| Shrinking the window at once for a long reading | On a busy host each hiccup halved it. It now takes four times the latency that is wanted |
| A shorter queue: 10 or 20 ms, for 40 | No gain. We had guessed that clients took the proxy for cut off and went through relays, but none did |
| Giving out room at 1.5, 1.25 or 1.1 times the rate, in place of at once | The window's transactions had moved through the roles as one convoy. At 10 times and 250 ms, the median of 1,250 a second became 1,640, 1,930 and 1,670. Clients also kept at least four requests in flight then, for two. We kept 1.25, and only while a queue stands, which gives 1,750: otherwise one short wait slowed a sudden load that the cluster could bear |

### The window on real processes

At 978ecb93, five nodes had two cores of a 32-thread EPYC, and eight clients of the C library six more. Three such clusters ran at once. A transaction has 3 reads and 13 writes.
Each row is one overload of 10 s, of which the last nine count. The top rate, of 400 in a closed loop, was taken before each cluster's three rows and after them, and fell by 6 to 19% meanwhile.

| offered; timeout | useful, of the top rate before; after | the servers' CPU for a commit, µs; at the top rate, 176 to 214 | p99 in the second and fourth seconds after it, ms |
|---|---|---|---|
| 2 times; 250 ms | 84%; 104% | 210 | 17; 243 |
| 3 times; 250 ms | 92%; 98% | 213 | 14; 32 |
| 10 times; 250 ms | 84%; 97% | 224 | 95; 64 |
| 2 times; 1 s | 85%; 91% | 235 | 22; 18 |
| 3 times; 1 s | 90%; 104% | 215 | 30; 28 |
| 10 times; 1 s | 79%; 98% | 219 | 100; 312 |
| 3 times; 5 s | 80%; 99% | 215 | 2,046; 4,299 |
| 10 times; 5 s | 89%; 95% | 224 | 2,046; 4,092 |
| 3 times; none | 82%; 95% | 229 | 1,447; 45 |

**So 90% is not shown.** The servers' cores are now as full as at the top rate, and few transactions die. What is missing is CPU for each commit. We guess at the small rounds, of about 13 transactions for the closed loop's 50, and have not tried larger ones.
Before the overloads p99 was 11 to 110 ms. With a timeout of 5 s, late transactions still commit for five seconds, and set the p99. `status` named a limit in every row.

| one run each, four at once, while the host withheld cores | figure |
|---|---|
| 3 times for 20 s, with a timeout of 1 s, against clients that shed beyond 500 in flight | 80%, from 23 to 56% |
| A surge of 3 s, with timeouts of 250 ms and ten tries | All of the load got done afterwards, from 1 to 67% |
| Batch work beside 1,000 commits a second, half of which spend 20 ms in their application | 12,378 a second, from about 200, and 20,215 without those 20 ms |
| Wide transactions at 70% of their top rate, beside 20 small commits a second | 98% of their rate, with a p99 of 441 ms, and 172 alone |

## The steered rate, which came first

| step | what it showed |
|---|---|
| A token bucket over the fair queue | Not built: one large commit's debt would stop everybody. With a debt for each flow it stops only that flow, and a light flow never waits, so no heavy hitter is needed for fairness |
| An estimate of capacity that follows the admitted rate | It sinks while a queue drains, and then overshoots. In a model, the queue swung to 0.48 s for good. For a backlog it now stays put while that falls, which gave 0.04 s |
| The rate at which work ends, times the headroom | Good where commits queue. Where reads did, in the simulator, nothing came back and the rate grew blindly to four times the capacity. Hence the count of cost in flight |
| Doubling the rate as soon as there is room | Bursts travel as convoys through proxy, logs and storage. Growth now begins at a tenth |
| Learning the usual latency whenever no node reports saturation | That report flickers, so the target doubled each second of an overload. It takes two calm seconds now |
| Deadlines from `Options::timeout` alone | The C library keeps its own, so its transactions still waited for a second, and whole seconds had no commit |
| Relayed requests charged to the nodes | A flood's first stall sends clients to relays, where flood and victim looked alike. Relays now name the origin |
| One free request for each flow | Ten writers of 1.5 MB at six proxies kept storage behind at any rate. Only one flow at a time may now owe for an outsized request |
| Batch work within 40% of the usual latency | On loopback that is within the noise, and it got 471 commits a second. It has 2 ms more now |

### On real processes

Five nodes on two cores of a quiet 32-thread EPYC, and eight clients of the C library on six more. A transaction has 3 reads and 13 writes. The top rate, of 400 in a closed loop, was 9,000 to 11,500 a second.
Each row is one run of 12 s, of which the last nine count. The figures are shares of that run's top rate.

| first growth; time constant in a cut; queueing wanted | 3 times, 1 s timeout | 10 times, 250 ms | 3 times, none |
|---|---|---|---|
| **1.1; 0.4 s; 40 ms** | **81%** | **78%** | **101%** |
| 1.1; 0.5 s; 40 ms, and growth that rises sooner | 79% | 72% | 91% |
| 1.2; 1 s; 40 ms | 81% | 52% | 94% |
| 1.05; 1 s; 40 ms | 78% | 47% | 87% |
| 1.5; 0.3 s; 40 ms | 75% | 46% | 103% |
| 2; 0.15 s; 40 ms | 74% | 46% | 85% |
| 1.2; 1 s; 24 ms | 72% | 64% | 79% |
| 1.1; 1 s; 60 ms | 84% | 60% | 97% |
| 1.2; 1 s; 80 ms | 70% | 20% | 76% |

In the first row, p99 was back in the second second after the overloads with timeouts. The first second at ten times got 10%, since saturation is reported 0.3 s late.
After a surge with timeouts of 250 ms and ten tries, 81% of the load got done in the first two seconds, and all of it from then on.
Wide transactions at 70% of their top rate had a p99 of 362 ms beside 20 small commits a second, and 511 alone. Both are high, and we have not found out whether admission adds to them.

## Floods, in the simulator

In `tenant_floods`, the quiet tenant's p99 is 2.3 ms alone. It was 19 to 352 ms beside eleven of the twelve floods, and over four seeds is now 1.2 to 1.6 times that beside seven, up to 2.4 times beside four, and 3 to 125 times beside bulky commits. A window alone cannot do that, so a flood keeps a rate of its own.
The price is the flood's rate: it gets about a tenth to a half of what it could. Holding it to half of the load, as before, could not meet the promise.
The hold is not released while the flood waits, so a tenant at 70% of the cluster that once saturates it stays held until its queue has gone. A greater share widens the slowdown that it may cause.

## What is left

- The stories' top rate is that of 80 workers, which is well under what their nodes can do.
- Commits, reads and the logs' searches carry no deadline. They come after admission, where queues are short.
- A team of storage that lags slows all writers, the heaviest first, since a proxy does not know whose keys a commit has.
- Feeds' debts, the logs' searches, the spacing of large commits and the loans of room keep their own rules. Resolvers' candidates count against no share of memory.
- A client that is nearly the only one to commit can fake a queue with old read versions, while some node is saturated. Others' read-only transactions then wait, until that age has become usual.
- The window counts commits that wait for one slow resolver, so those hold back transactions of other ranges too.
- The usual latency follows a load that saturates nothing. An overload that comes out of such a load gets a longer queue.
- The pacing modules, the proxy's admission and the client's queue have 2,152 lines without their tests, and had 1,801. They have 68 constants, and had 76.
- [Large commits still outrun storage](bugs/large-commits-outrun-storage.md): beside twenty writers of 9 MB, with storage on links of 30 Mbit/s, a read took 17.5 s. So few transactions fill no window, and the backlog is known too late.
- The scenario `hostile` has not been run with this rule, and is still not drawn.
