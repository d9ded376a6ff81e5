# Scale

**As it stands:** roles now [follow the load](shape-by-load.md). While they grew with the cluster's size, it held 250,000 saves a second on 120 storage machines for five minutes, with eight resolvers set by hand and a p99 of 1.5 s.
Latency at this size is still twice what we want. [The fifth attempt](#a-fifth-attempt) is the last on 120 machines.

[capacity-runs](capacity-runs.md) has the final figures, and describes the machines. They were noisy:
the same build on two sets of twelve saturated at 35,000 and at 50,000 saves a second. Each figure below is one run.

The first half of this entry tells of the build that ran on 120 machines. [The second](#a-second-attempt) tells what we did about it.

## A thousand nodes on one machine

`ledgerline-sim --seed 1 --nodes N`, at 1658f88:

| nodes | formed in | idle bytes a second for each node | commit after a killed log |
|---|---|---|---|
| 10 | 0.9 s | 4,677 | 6.6 ms |
| 100 | 0.9 s | 3,170 | 8.3 ms |
| 1,000 | 1.7 s | 2,532 | 9.9 ms |

The `crowd` scenario with 1,000 real processes, on 32 shared cores at a load average above 100, at 8df9439:

| | measured | wanted |
|---|---|---|
| started and formed | 5.9 s | 30 s |
| 2,000 clients connect, read and commit | 0.6 s | works |
| the median idle node's CPU: empty; with data | 0.14%; 0.42% | 0.5% |
| the mean; the busiest | 0.25% and 0.66%; 22% | |
| its memory, with its share of the program | 18 MB; 29 MB | 30 MB |
| the same, counting the whole program for each | 39 MB; 50 MB | |
| gap in commits after a log is killed, at 500 saves a second | 206 ms | 1 s |

With 100 nodes the median empty node took 0.17%. Save p99 with 1,000 was 260 ms, since each batch wakes them all.

The median with data was 0.73% at first. A server that waited for the next entry woke every 15 ms to see
whether a reader had found it behind. Now the reader wakes it (8df9439).

## What we feared, and fixed unmeasured

By arithmetic, two costs grew with the square of the cluster (both changed in 5258249).

- A log read each whole batch for each subscriber. Now a batch with eight readers or more is sorted once.
  An index of all subscribers' ranges would be cheaper still for each batch. We did not build it, because every
  shard move and every recovery would have to rebuild it.
- The sequencer sent every watermark to every log. Now a log hears only those that pass one of its batches.

We never ran a large cluster without these, so their gain is not known. With them, logs are a tenth of
server CPU at 120 machines. We also expected the cap of 5,000 batches a second to need lowering. It was never reached.

## What the machines showed

| storage machines | saves a second | what held it back | change |
|---|---|---|---|
| 12 | 46,000 | One of two proxies had most clients (72% busy against 21%): they chose by the latency of read versions, which a queue of commits does not touch. | Waiting commits count against a proxy (2fcc3c4). Then 51,000, with equal proxies. |
| 40 | 41,000-78,000 | The three founders still held 45% of the data a minute after the load, and shards left them at 8 MB/s. | See below (fef2532). The next load, on 63 machines, was spread in 40 s. |
| 40 | | The only resolver shared the sequencer's node, at 0.64 of a core. | More resolvers, and a node for the sequencer (e33674e). |
| 63 | 79,000-112,000 | Batches took 60 ms. A proxy sent its four at once and then none, and admission took that wait for overload, although the batches were a third full. | Eight in flight at even intervals, within the same 4 MB; only what overflows a batch is backlog (bf37c7c). Then 105,000-129,000. |
| 63 | 109,000-137,000 | **A wrong guess:** twice the bytes in flight, and 20 proxies for 11. Hardly faster, and three false alarms caused recoveries. Those had a gap of up to 1.1 s. | Not kept. |
| 63 | | Logs sat in pairs on eight machines, each pair taking in the 150 MB/s at which the small cluster's machines had stopped. | Logs go on separate machines first (9510e1d). Not measured alone. |
| 120 | 178,000 of 200,000 offered | The worst of 21 proxies' queues slowed all of them. | The middle one decides (780b8d4). Then all 200,000, but still 180,000 when offered 250,000. |

The overworked founders ran up to 90 ms behind. A copy asked for its own newest version, was told "behind" by
all three, and began again 200 ms later with a newer one. Now it waits for the same version. We inferred this
from the lag and the code, and changed the benchmark too: two small loads now spread the key space first.

To see whether the changes to batching had hurt small clusters, two sets of twelve machines each ran the builds
from before and after, in opposite orders. Both saturated at 33,000-38,000. Saves per CPU-second at 25,000 were
about 1,800 before and 2,300 after, though other changes lie between those builds too.

## Faults on separate machines

The first run was at 35,000 saves a second, 70% of that set's saturation, and nothing was lost or wrong. But gaps
after a silent failure of one pipeline machine were 680-980 ms. The recovery recruited the dead machine's *other* node,
which had not been missed yet, and waited 400 ms more for it. Now a machine's nodes share the suspicion for five
seconds (1f85d0d), and the gaps are 430-660 ms, though at a lower rate, which may account for some of that.

That run also never caught up: after each fault the crowded pipeline did less than was offered, and saves queued
for up to two minutes. The second run was at 70% of the highest rate *kept up*, 25,000.
So its slowest saves are not comparable with the first's. Lowering the rate made the test easier, and the backlog that
the first run found was not fixed then: the second run is a measurement, not a pass.

The operator's guide was followed on five machines with TLS: found, restart in turn, grow, exclude, check, and a
power cut with one machine declared lost. Those machines ran no systemd, so the unit was installed but nodes were
started by the guide's plain command. Under 5,500 saves a second, 70% of a closed loop of 600 clients, the longest gap in all of
the restarts, growth and exclusion was 58 ms, and no error reached the application.

## A second attempt

### What an idle node's memory was

Of 50 MB on a node with a little data, 16 were the program's code, 6 its constants and libraries, and 27 the heap, all in huge pages.
Without them the heap was 9 MB. But they save a busy node up to a quarter of its CPU.

| 12 nodes, a storage node's resident memory | MB |
|---|---|
| before | 50 |
| never huge pages | 33 |
| huge pages after any busy quarter of a second | 42: a small load was enough |
| only after a busy second, and free pages returned after three quiet ones | 36 |
| and none before `main`, where the libraries' constructors had taken three (188a9ca) | 30 |

We could have dropped the code's pages from the process too. That would lower the figure and free nothing, so we did not.

`crowd`, with 1,000 processes on 32 cores, at b0fef2c:

| | before | now | wanted |
|---|---|---|---|
| the median node's resident memory: empty; with data | 39; 50 MB | 22.5; 27.0 MB | 30 MB |
| with only its share of the program | 18; 29 MB | 3.5; 7.5 MB | |
| its CPU | 0.14%; 0.42% | 0.13%; 0.37% | 0.5% |
| the mean CPU with data; the most | 0.66%; 22% | 0.58%; 20% | |
| formed in | 5.9 s | 2.1 s | 30 s |
| save p99 at 500 a second; gap after a log is killed | 260; 206 ms | 58; 60 ms | 1 s |

That is the `dist` build, and the machine was quieter than before. The `release` build has more code, and took 25.9 and 30.5 MB. The largest node took 310 MB.

On 16 cores the same scenario committed nothing at all, twice. Each of 24 proxies made a batch of every commit, and each batch woke 950 nodes. Now
proxies gather more when batches are slow (774f35d), and it ran, with a p99 of 2.3 s, and 8 s after the kill. It also [elected controllers without end](bugs.md).

### Two wrong guesses about the network

We took the tunnel to be short of packets. Measured alone, it carried 80,000 small messages a second with a round trip of 1.8 ms,
but never more than 350 MB/s. We then suspected BBR's pacing of bursts. With CUBIC, twelve machines did 34,000 of 36,000 offered, against all of it.

### Changes to the pipeline

| change | what it measured |
|---|---|
| A resolver gets only its own transactions (e2a1567). Every fence key had gone to the last one, so fences now go to all, and an attempt's key to any. | Resolvers and sequencer take 11 µs for each save at 75 machines, against 15 at 120. Not measured alone. |
| New logs fetch the tail, and mostly have it already (25eb957). | 2-9 ms at 75 machines, against 110-260 at 120. |
| The watermark rests between steps where teams are many (a128e10), so that storage gets at most 2,000 messages a second. | **Nothing**, with 100 nodes and 8 teams on one machine: 779 saves per CPU-second before and 738 after. Batches were no more frequent than that. |
| At most 1,000 (b2760c2). | Storage took 4.1 cores against 7.2 at 3,000 saves a second, but 5.7 against 6.0 at 8,000, for 0.6-1.8 ms of median. |
| Up to 8 MB in flight for 4, where batches are slow (2475265). | On the same twelve machines, 42,000 kept up for 36,000, and 45,000 in overload for 30,000-37,000. Changes to admission lie between those builds too. |

We did not build asking for a batch's number ahead. Commits already join a batch while its number is on the way, and a number that is held back stalls all other proxies.

### Catching up

We ran the faults again at 70% of the top rate, then 26,000 saves a second. Nothing was wrong and gaps were 400-540 ms, but the cluster fell behind at the second
of six faults that came 22 s apart, and stayed so for 170 s. The slowest save took 13 s. We had not recorded the roles, so these causes come from the code (b0fef2c):

- With two machines away, the cluster counted itself small enough for one proxy. It now keeps its counts until a quarter of its nodes are gone.
- Both proxies could land on one machine, whose network was the limit.
- Roles doubled up on the remaining pipeline nodes. Where there are several proxies, they now borrow storage nodes.
- A new generation's valves began at a tenth of the rate, if the old backlog was still being reported.

With those, the wider window and the changes to [admission](admission.md), the same partitions at 29,400 left a slowest save of 1.7 to 3.5 s, and we thought that each backlog was gone before the next fault.
One was not: the 3.5 s belongs to the power loss before that partition ([admission.md](admission.md#the-partition-that-took-35-s)).
A slow disk took 23 s, partly because its log moved to the other node on that disk. So a machine's nodes now share a charge of slowness (6c4bda1).
**That cost us at 40 and 75 machines,** where such charges are frequent near saturation and each now benches two nodes. We could not run them again without it.
Since then a log that is less than ten times slower than its team is replaced only if no other machine is benched already, or there are spare pipeline nodes.
[The capacity page](capacity-runs.md#pauses) has the last run.

## A third attempt

We could get 70 machines, so 120 storage servers went on 30 of them, a core each. [The capacity page](capacity-runs.md#120-servers-beside-12) has the figures, at 934c718.

- **Slow logs are no longer the limit.** There was one verdict, during the bulk load, and no recovery in any step, overload included.
  The last attempt had nine in two minutes. That was on other machines and at a higher rate, so it does not prove the new rule.
- **The cost that grows is storage's:** 240 µs a save against 180 with twelve servers, at the same load for each. Logs cost the same at both sizes.
  We take it to be messages, since a client's reads go to ten times as many servers and so share fewer, and each server follows five teams. We did not profile it there.
- **A mistake:** we sized the clients for 150,000 saves a second by an earlier run, on better hosts. They were the limit, and there was no budget for another run.
- We tried for 150 separate machines four times that day, and were never offered more than 101.

## What grows, by the profile

We later profiled both sizes on one machine, at 27988b1: 12 + 3 nodes at 5,000 saves a second and 72 + 18 at 30,000, on eighteen cores, with data on tmpfs. That is under half the
load for each server that the machines had. The larger did 1,830 saves per CPU-second against 1,912, or 96%, though it filled its cores and its p99 was 200 ms against 21.

| µs a save | 12 | 72 |
|---|---|---|
| all samples | 488 | 545 |
| comparing keys | 32 | 47 |
| sorting batches for their readers, and searching those | 1 | 9 |
| switching tasks, and interrupts | 4 | 31 |
| waking other threads | 65 | 31 |
| copying bytes; searching the window | 23; 22 | 27; 26 |
| sending and receiving on sockets (the five largest functions) | 13 | 19 |

No function stands out. Nearly all cost a fifth more, as five processes now share each core and its caches. Sockets cost half as much again, which supports the guess about
messages, and a message is far dearer in those machines' tunnel than on loopback. So we found nothing in our own code to remove. What would cut the messages is a relay
between logs and storage, and one in front of the clients, and each adds a hop to every transaction.

## A fourth attempt

With [the new pipeline](commit-pipeline.md), and 1aea678 after it on the same 120 storage machines. [Its raw data](earlier-results/120-machines.csv) is kept. The top rate was 173,000 a second with defaults, and 210,000 with eight resolvers.

**We expected half the latency, and got none of it.** At 100,000 saves a second, the median node of each role measured, in ms:

| | 1aea678 | new |
|---|---|---|
| getting a number; new: waiting at the sequencer for three logs to hold the payload, and for a round | 4.0 | 5.1 |
| resolving | 10.0 | 12.3 |
| appending | 12.3 | 12.8 |
| waiting for the watermark | 17.3 | |
| the rest: batching, and now the way to the sequencer and back | 2.7 | 17.6 |
| the commit, at its proxy | 46.3 | 47.8 |

The wait for other proxies' batches is gone, as designed. But the hops between proxy and sequencer, which no stage times, took all of it back. A step that is one round trip of 2.7 ms on an idle network took 10 to 13 here, in both builds:
the hosts withheld up to a core from a machine, and each step ends with its slowest member. So on these machines the number of hops decides, and we saved too few.

- **[The cost model](cost-model.md) had warned us:** with this round trip and stalls, it put the median at 30 ms against 33. We hoped that real stalls would favour three logs of four more than its stalls did.
- **More resolvers cost latency.** With eight for three, resolving took 50 ms at 100,000 a second in one step, and 20 at 210,000 in another. A round waits for all of them, so one starved host shows in every commit.
  They did raise the top rate, from 173,000 to 210,000.
- **Recoveries without a fault remain.** The second run had eleven in 150 s: six for slow logs, three to cut the resolvers' ranges anew, one for packet loss and one to place roles better.
  A slow fourth log no longer delays commits, so replacing it at once does more harm than good under load.

What we would try next: a second resolver for each range, with the first answer counting; moving resolver boundaries without a recovery; and leaving a slow log alone while its team has three good ones.

## A fifth attempt

Two sets of machines, an hour apart. [The capacity page](capacity-runs.md#on-120-machines) has the figures of the second.

| build | resolvers | saves a second | outcome |
|---|---|---|---|
| groups in the history (430c634) | 1, in the sequencer's process | 100,000 | p50 51 ms, p99 95 |
| | | 170,000 | collapsed: [old reads were dear](resolver-history.md#why-three-resolvers-filled-at-173000-saves-a-second) |
| e63ecf5, with digests, and [a limit on urgent rounds](batching.md#urgency-in-a-large-cluster) | 1 | 100,000 | 70, 132. The sequencer's machine was retransmitting 50 packets a second |
| | 2 | 100,000 | 62, 110 |
| | 2 | 200,000 | 201, 691 |
| | 2 | 250,000 | collapsed |
| | 5, cut during a load | 250,000 | collapsed within seconds |
| | 8, cut under the job | 250,000 | held for five minutes: 146, 1,481 |

**We hoped that one resolver would do for the peak, and were wrong.** Its benchmark says 1.5 µs a save, and these machines took 7 to 10. A profile at the peak has no one culprit: comparing keys, the directory,
the B-tree of lines, allocation and the kernel's waking each take 5 to 15%. We did not try the final build with one resolver beyond 100,000.

**We had cured only half of the collapse.** The sequencer no longer complained of a resolver in its own process. But it took one on another node for faulty when a batch waited 250 ms, though that resolver was answering as fast as it could.
The recovery refused everything in flight, and the retries swamped the next one. Now it complains only of a resolver that answers nothing (5fc8bd6). The machines were gone by then.

**The 17 ms** that no stage timed are the way between proxy and sequencer after all. We had suspected the wait for the slowest team and for earlier rounds, so that is timed now, and is 3 ms. At 100,000 a second:

| of 41.5 ms at the proxy | ms |
|---|---|
| at the sequencer: for three logs and a round; resolving; appending; the watermark | 6.4; 4.5; 11.7; 3.0 |
| half the proxy's interval, by arithmetic | 1.9 |
| to the sequencer and back, as a round of read versions measures it | 10 |
| not accounted for | 4 |

A ping took 2.6 ms between other machines, and 6.3 from the sequencer's, whose tunnel handles every message of every round. So fewer messages to the sequencer would gain more than anything else.

**The 6 s** after the last attempt's power loss were most likely not its doing, since the calm run had 4 s. The slowest saves of every run spend their time in retries and in waiting for a read version, which is where the wait for a turn is counted.
A save of up to 16 notes in a busy shared folder must be first in as many lines. The cost model, with no fault and no slow host, shows the same: 2.3 s for the slowest hundredth at the peak, 96% of it in that wait.
This time the slowest save across a power loss took 1.7 s, and those of calm seconds about 1 s. We have not traced single saves.

**Mistakes of ours.** We started 1aea678's step before its load had spread, and could not afford it again. And our sampler counted sent bytes twice, so for an hour we took the proxies' tunnels for full and asked for too many proxies.

**A thousand processes on eight cores** still commit nothing with the default sixteen teams, and run well with one. Choosing the teams by load alone would not cure that: a starved log looks busy, and would call for more.
On 30 cores the defaults carry 1,500 saves a second with a p99 of 1.5 s, where the first pipeline had 0.2 s. Logs would have to stop telling servers of rounds that hold nothing for them.

## Left as it is

- We have not seen 120 machines get over an overload since that last change.
- The peak needs its resolvers set by hand. We did not see whether load would add them in time.
- A light load on a very large cluster still costs every storage node a message for each batch.
