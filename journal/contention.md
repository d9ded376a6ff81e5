# Contention that ends, and keys that everybody reads

**As it stands:** a claim waits in one line at a time and holds nothing meanwhile. A turn brings its key's value. A client has the values of its read-hot keys proven, and does not read them. Retries that get no turn run [sixteen at a time](#the-backlog-outside-the-lines) in each client.
[Hot ranges](hot-ranges.md) has the earlier history of turns.

## The lines sustained an overload

Transactions that each update 10 of 10,000 rows kept a quarter of their rate for good after one burst. By reading, three rules did that:

- A claim was called only when it was first in all its lines. Two claims meet once in a hundred, so by a count about 40 can run at a time, however many wait. Most lines stood idle behind a claim that waited elsewhere.
- Each claim that kept a line idle woke every 20 ms to be charged for it, on the thread that is also the proxy and the sequencer.
- One slow turn took all turns from its connection, and a client's debt spread from key to key. In a burst every turn is slow.

| option | why not |
|---|---|
| Back off, with no turns | Its control collapses too: nothing bounds how many attempts overlap. Not built |
| A line only for the range that was lost | Everybody is called at once, which is the same. A wide transaction starves. Not built |
| A window of retries in each client | Thousands of small clients have no window to shrink. Not built |
| **Call whoever has all its keys free** | Chosen. Holders never meet each other, so they commit however slow the cluster is |

A wide claim could then miss for ever between two hot keys. So one that has had to move *insists*, and keeps the lines that it gets, in key order. Only 16 may at a time, or a crowd would hold all keys idle again. Promotions are gone, and penalties are for each range by itself.

The story's load, with its costs for processors and a round trip of 1 ms, on one seed. The median is of the transactions that began in that second, in ms. The two changes were not measured apart.

| steady; added for a second; rows; nodes slower by | build | before | the burst | 1 s later | 2 | 3 | 5 | 8 |
|---|---|---|---|---|---|---|---|---|
| 1,000; 3,000; 2,000; 5 | 39cbf9ce | 7.4 | 213 | 12 | 9.0 | 7.5 | 7.2 | 7.1 |
| | now | 7.4 | 52 | 7.6 | 7.4 | 7.5 | 7.3 | 7.0 |
| 2,000; 8,000; 4,000; 5 | 39cbf9ce | 9.2 | 995 | 915 | 19 | 21 | 14 | 9.3 |
| | now | 9.1 | 188 | 22 | 9.4 | 9.4 | 9.7 | 9.2 |
| 1,000; 5,000; 2,000; 10 | 39cbf9ce | 16 | 5,000 | 5,500 | 3,600 | 49 | 8,700 | 661, and only since the load ended |
| | now | 16 | 677 | 371 | 54 | 16 | 17 | 19 |

## Callers that time out

The oldest go first, so in a line that is longer than the timeout, everybody was called just as its time ran out. A claim now says how long it can wait, and the resolver calls nobody later.
With timeouts of 250 ms a key kept 205 of 261 commits a second, and now keeps 334 of 354, with the values below.

**Wrong guess:** that the client could simply leave in time. It kept 292 of 351. A call becomes a turn only once the commit before it is durable, and nearly all calls fell in that last moment. So the resolver's limit is a margin before the client's.

## A queue's producers

A blind write that met an exclusive turn was refused for 50 ms, and the range stayed closed for 50 more. Now the client sends it again within 2 ms, for about 35 ms in all, and a range stays closed only to writes of all of it.
Beside a consumer that thinks for 5 ms, no push of 5,000 was refused, and the slowest took 16 ms. The stories that count refusals no longer see those first 35 ms. The unit tests of the schedule do.

## The value comes with the turn, again

A round at a hot key was six one-way trips and a sync, and two of the trips were the read. [That was built once and removed](hot-ranges.md#sending-the-value-with-the-turn), since it ran through four roles, and a resolver could not vouch for a value.
Now one can: it hears of every mutation, and of every outcome. So the proxy adds the holder's last values to its share, and the resolver proves them as it would an early read.

In the simulator, at a round trip of 1 ms, one key went from 261 to 354 commits a second, with the new lines. The earlier build of the idea measured 303 on real processes, and 266 beside a busy job, so **300 is in doubt** there. An index page gains nothing.

## Read-hot keys

| option | what it gives |
|---|---|
| More copies | Three times the rate takes nine copies, a move for each hot spell, and a rule for when to drop them. Not built |
| Gets at one version share a request | One read for each round of a client. Built, for keys that have just changed |
| **Proofs** | One read for each change, and one probe for each round. Chosen |

Two clients with 50 readers each, beside 20 writes a second: storage served 557 reads for 156,173. A get of any other key costs a hash and a counter more.

**Wrong guess:** that any key which is read often is worth keeping. Where one transaction after another reads and writes a key, each try cost further reads, and a tenant's story lost a tenth of its rate. A key now needs two gets at one version.

## On real processes

Sixteen nodes 1 ms apart, through the C API, one short run each, on 32 cores with a load average of 50 from other work. The new build was from before the one admission rule, so it did not know the C library's timeouts.

| | 39cbf9ce | new |
|---|---|---|
| one key, commits a second; with timeouts of 500 ms | 156; 119 | 241; **96** |
| a queue's producers: refused; p99 in ms, and beside a snapshot reader | 250; 71, 21 | 0; 13, 11 |
| reads a second of one value of 20 kB; others' p99 in ms | 171,000; 64 | 1,175,000; 12 |
| the same of 100 bytes | 811,000; 20 | 1,101,000; 16 |
| 10 of 10,000 rows, 6 to 9 s after a burst: commits a second, of 5,000; others' p99 | 250 to 1,481; 2,374 | **308 to 328**; 78 |
| the same after a failover, of 6,000 | 300 to 694; 1,447 | **192 to 423**; 32 |

So bystanders are spared, but the wide transactions are no better off, and the cause is not known. The story has a backlog of 5,000 and clients that cost nothing. This run may have had 30,000, whose claims pass the lines' memory,
their lookups and the four seconds that a client waits. Each of those sends a claim back to try without a turn. Look there first, and at the clients' own processors.

## Left open

- Scans are not kept, and a client that runs one transaction at a time gains nothing. Thousands of those can still fill a key's owners, and so slow everybody.
- [A job of over a second](bugs/wide-conflicts-starve-writers.md) still starves beside constant writes. Its turn would stop them for up to five seconds, at any client's word. A longer slow period fits the half of the time that writers of the whole range give, but not the sixth of the others.
- [A saturated client](bugs/busy-queues-slow-hot-key.md) still slows its own hot key.
- No test has a tenant whose rights change while it waits for a value.
- On one schedule, just before this landed, `large_and_small_commits_go_on_while_proxies_wait_for_room` had 3 large commits of the 8 that it demands. Its load has no gets and no turns. Four other seeds passed, and so did its own after other changes had moved the schedule. The cause is not known.

## On a quiet machine

Sixteen nodes 1 ms apart, through the C API, on 32 idle threads. The builds took turns, three runs each.

| commits a second | 39cbf9ce | 208e7036 |
|---|---|---|
| one key | 206 / 205 / 217 | **293 / 297** / 305 |
| with timeouts | 160 / 156 / 165 | **286 / 278 / 290** |
| 10 of 10,000 rows, in the ninth second after a burst, of 5,000 | 166 / 656 / 539 | **648 / 301 / 568** |
| the same after a pause of the sequencer, of 6,000 | 314 / 252 / 548 | **390 / 468 / 369** |

The pause followed the burst, and five of its six runs had collapsed before it. So that row says nothing of a failover by itself.

## The backlog outside the lines

The lines hold about 6,000 claims of ten keys. Each of the rest tried again without a turn, about once a second, and their reads made every attempt slow.
With λ commits a second, an attempt of T seconds survives with a chance of exp(-λT/100). At a second, that leaves a few hundred commits, which is what we saw. The first story's backlog fitted the lines, so it could not show this.

So the window of retries that we had rejected is needed after all, but only for those without a turn. One for all retries would let a hot key's line fill it, and hold up every other key (argued).

Five nodes and four clients on eight busy cores, with TLS, through the C API. The rate is tripled for one second. One run each:

| offered a second | window | commits a second, 5 to 15 s after the burst | their median, ms |
|---|---|---|---|
| 4,000 | none | 3,188, and 846 in the last two seconds | 2,150 |
| | **16** | 4,004 | 13 |
| 5,000, which is more than that machine did before the burst in three runs of four | none | 396 | 9,035 |
| | 4 | 4,305 | 172 |
| | **16** | 3,978 | 297 |
| | 64 | 3,694 | 926 |

A reader found that the window broke the cap of `max_retry_delay`, and that throttled batch work could fill it. Both now pass it by, so a program with that cap can still collapse.
Four may be as good. We took sixteen for clients that are far away, or cannot reach a resolver, since the window bounds their retries too.

In the story, a burst of 12,000 has a median of 1.5 s in the sixth second after it without the window, and 23 ms with it.
**Not explained:** with or without, that story's median settles at about 100 ms from its twelfth second, for 16 before the burst, at the full rate. No role has moved. Thousands of small clients still have no window that binds.

### The window on a quiet machine

38dca901 on 32 idle threads: five nodes over loopback with TLS, three clients of the C API, and 2,000 small commits a second beside them. One run each, and every sum was right. **Both miss nine tenths of the rate.**

| offered a second | trouble, in the fifth second | before it | 25 to 35 s after | their p50, ms | others' p99 | the control, which backs off at random and asks for no turn, 5 to 15 s after |
|---|---|---|---|---|---|---|
| 5,000 | 15,000 for a second | 4,970 | **4,165** | 1,853 | 122 | 2,331 |
| 6,000 | the sequencer is frozen for a second | 6,060 | **4,348** | 269 | 100 | 6,010 |

So they no longer collapse, but do not come back either. In both, `status` named a saturated processor in the pipeline. After the freeze, single pairs of seconds did as few as 2,326.
