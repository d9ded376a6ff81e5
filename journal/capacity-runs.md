# Earlier runs on many machines

**As it stands:** these are the figures of builds whose counts of roles followed the cluster's size. [The capacity page](../docs/capacity.md) has the present build's.

## On 120 machines

Measured at e63ecf5, on VMs with one node each: 120 for storage (2 cores), 59 for the pipeline (3 cores) and 40 for clients (4 cores). The data, 8 to 10 GB before copies, fitted in memory, and there was no TLS.
Their network is a tunnel that takes more CPU than the nodes do, and their hosts differ by up to a factor of two. Each run is one run, open loop, through the C API. Every answer was checked, and every audit passed.
Latencies are those of the median client. The raw data is by [client](earlier-results/machines-clients.csv), by [second](earlier-results/machines-seconds.csv) and by [node](earlier-results/machines-nodes.csv).

| saves a second | 100,000 | 200,000 | **250,000** |
|---|---|---|---|
| for | 10 s | 6 s | **300 s** |
| proxies, resolvers, log teams | 12, 1, 6: the defaults | 26, 2, 7 | 16, 8, 7 |
| save p50 and p99, ms | 70, 132 | 201, 691 | 146, 1,481 |
| sync p50 and p99 | 23, 53 | 37, 87 | 59, 1,171 |
| the slowest save | 0.5 s | 13 s | 16 s |
| reads a second | 840,000 | 1,780,000 | 2,680,000 |
| a ping's round trip meanwhile: p50, p99 | 2.6, 14 | 2.9, 20 | 3.7, 24 |
| cores for each storage node | 0.27 | 0.38 | 0.51 |
| for each log | 0.31 | 0.43 | 0.49 |
| for each proxy | 0.38 | 0.34 | 0.47 |
| for each resolver | with the sequencer | 0.72 | 0.30 |
| for the sequencer | 0.68 | 0.38 | 0.48 |
| saves for each server CPU-second | 2,220 | 2,920 | 2,930 |

- **In the five minutes,** most seconds had a p99 of 300 to 600 ms. After 198 s commits slowed for two seconds, with a longest gap of 0.6 s, and the backlog took 20 s to clear. That sets the p99. We did not find its cause.
- **At 100,000 a second a save takes 27 round trips, where we wanted 15.** An earlier build of the same day had 51 and 95 ms on other hosts, or 19 round trips.
  A CPU-second does 70% of what it does on [12 machines](#on-12-machines), where we wanted 80%. At the peak it does 92%.
- **We have no like-for-like run of 1aea678.** Its load had not spread when its step began, and it had a p99 of 3.8 s. On other hosts it had 75 and 166 ms at 100,000 a second, so we have not reached a quarter of that.
- **The load of 10 GB took about 20 s.** From 2 GB of copies on, the fullest server had at most 1.2 times the mean. With 1aea678 it still had 8 times after a minute.
- **At 175,000 a second, a log's machine and a storage machine lost power,** half a second apart. There was one recovery, no client saw a gap in commits of over 193 ms, and the slowest save took 1.7 s.
  The audits found every acknowledged save, and no refused one.

**Give the peak eight resolvers before it comes.** We offered 250,000 a second to two resolvers, and to five whose ranges had been cut during a load. Both times one fell 250 ms behind and was replaced, and so was each successor, twice a second.
**Almost nothing committed until the load was gone.** A resolver that is only behind is [no longer replaced](bugs/slow-resolver-loop.md), but we have not tried that on these machines. Run `ledgerline configure --resolvers 8` while ordinary traffic flows, since the ranges are cut by the last second's keys.

**The next bottleneck** is the sequencer's machine, and then the logs. At the peak a ping from that machine took 9 ms, against 3 from others, and a commit crosses it three times. Status named one log after another as saturated.
Resolvers take 7 to 10 µs a save here, five times what their benchmark says. A twentieth of attempts conflict, and the slowest saves seem to be those that wait for a turn at a shared folder.

## On 12 machines

Measured at e63ecf5, on twelve of the same VMs with 3 cores each, six of them for the pipeline. The round trip was 2 ms, and 20,000 saves a second were offered.

| save p50 and p99, ms | present | 1aea678 | wanted |
|---|---|---|---|
| defaults: one node is proxy, sequencer and resolver | **only 16,000 done**: 2,127, 3,182 | 224, 661 | half |
| with `--proxies 2` | 34, 60 | 30, 53 | half |

**So we are no faster than 1aea678 here.** A lone proxy sends every byte four times, which is more than its tunnel carried, and in that build a second came only if two other pipeline nodes were idle, where there was one. Since a84cd10 one is enough, which we have not tried on these machines.
On twelve other VMs, of 8 cores, 7423726 did all 20,000 with its one proxy. In two steps of 10 s, the median client had 29, 72 and 22, 155 ms, and with 1aea678 after it 35, 182 and 25, 79.

With two proxies, one machine after another lost 3% of the packets that it sent, for 12 s:

| the machine | the worst second's p99 | back within twice the calm 60 ms | recoveries | named by `status` within |
|---|---|---|---|---|
| storage | 64 ms | never left | 0 | 8 s |
| a log | 68 ms | never left | 1 | 4 s |
| a proxy, with the controller | 235 ms | after 2 s | 1 | 2 s |
| the sequencer | 154 ms | after 5 s | **2**: the second placed the roles anew | 2 s |

## Earlier, with the first pipeline

This section is of builds up to 1aea678, whose teams had three logs. With four, logs need a third more machines and bytes.

Each machine was a VM with 4 cores and two nodes, without TLS. Their network was a tunnel with a round trip of 2-3 ms,
which took about as much CPU as the nodes did and carried at most 350 MB/s out of a machine. The hosts took a tenth of the
usual machine's time, and half of the worst one's. A save waits for about eight round trips, so **no run here has a p99 within
25 ms**. The data, about 80-110 MB for each storage machine before copies, fitted in memory. Each rate ran once, open loop,
for 7 to 10 s, so compaction had not reached a steady state. Every answer was checked, and every audit passed.

| storage + pipeline machines | 12 + 3 | 40 + 10 | 75 + 19 | 120 + 30 |
|---|---|---|---|---|
| build | d188b46 | 6c4bda1 | 6c4bda1 | near 780b8d4, **older** |
| client machines | 4 | 11 | 19 | 31 |
| proxies, resolvers, log teams | 2, 1, 1 | 7, 2, 3 | 13, 4, 6 | 21, 8, 10 |
| highest rate that was kept up, saves a second | 39,000 | 88,000 | 155,000 | 200,000 |
| its save p50 and p99, ms | 108, 310 | 85, 211 | 141, 445 | 218, 606 |
| its sync p99, ms | 173 | 83 | 94 | 206 |
| its saves per server CPU-second | 3,760 | 3,400 | 3,110 | 2,140 |
| cores for each storage node | 0.35 | 0.26 | 0.26 | 0.31 |
| for each log | 0.37 | 0.31 | 0.31 | 0.32 |
| for each proxy | 0.32 | 0.26 | 0.23 | 0.28 |
| for each resolver | 0.34, with the sequencer | 0.34 | 0.40 | 0.35 |
| a lighter load | 25,000 | 52,000 | 124,000 | 124,000 |
| its save p50 and p99, ms | 55, 106 | 50, 94 | 116, 314 | 113, 236 |
| its saves per server CPU-second | 2,550 | 2,010 | 2,890 | 1,830 |
| when offered more, it did | 43,000-44,000 | 92,000-130,000 | 135,000-156,000 | 180,000 |

Latencies are those of the median benchmark process. The worst had a p99 of 1.5 to 2.7 s at the top rates. On twelve machines, 42,000
were offered, and one client whose host starved it fell behind; another twelve kept up all 42,000. On 75, the first step, of
105,000, had a p99 of 1.8 s, with two recoveries as it began.

At the top, a core at 75 machines does **83%** of what one does at 12, or 75% of what it does there in overload. We wanted 80% at 120.
The older build had 70%.

**What limited it:**

- **On 12, the network.** A machine with a proxy and a log sent about 300 MB/s.
- **On 40 and 75, the slowest pipeline machine.** A commit waits for every earlier batch, and so for the slowest of 36 nodes.
  At 155,000 a batch spent 8 ms getting its number, 20 at the resolvers, 24 at the logs, of which the sync was 3, and 33 waiting for the watermark.
- **Beyond that, our own cure for a slow log.** Near saturation, a log on a starved machine is replaced, which is right, but the next one
  soon is too: nine in two minutes on 75 machines. Each takes its whole machine out of use for 15 s or more. The spare nodes ran out,
  resolvers moved in with storage, and the rate fell. Now only one machine is taken out of use for being a little slow, unless there are spares. **Keep some.**
- The resolvers are next: at 130,000 on 40 machines, the busier of two took 0.83 of a core.

### 120 servers beside 12

A later build, 934c718, on the same kind of network. A storage machine had four cores and four servers, and a pipeline machine two cores and one node.
Each twelve servers had 300 MB of data, three pipeline machines, and a client machine of six cores. Steps took 8 s, and every audit passed.

| storage servers (machines) | 12 (3) | 12 (3) | 120 (30) | 120 (30) | 120 (30) |
|---|---|---|---|---|---|
| saves a second, offered | 12,000 | 18,000 | 60,000 | 120,000 | 150,000 |
| done | all | all, and 20,000 of 21,000 | all | all | 137,000 |
| save p50 and p99, ms | 30, 75 | 50, 127 | 71, 137 | 111, 316 | 141, 484 |
| saves per server CPU-second | 3,920 | 4,830 | 2,240 | 3,200 | 3,340 |
| cores for each storage server | 0.18 | 0.24 | 0.17 | 0.24 | 0.26 |
| for each log | 0.17 | 0.14 | 0.25 | 0.33 | 0.34 |
| for each proxy | 0.51, with all else | 0.59 | 0.22 | 0.28 | 0.28 |
| for each resolver | | | 0.21 | 0.43 | 0.49 |

With the same load on each server, a CPU-second at 120 does **82%** of what it does at 12. Comparing the highest rates that were kept up, it does
**66%**, and so does each core that the servers were given. We wanted 80%.

The client machines gave out first. At 150,000, six of the ten kept up, with a sync's p50 near 50 ms, while four fell a second behind. At 180,000 one still
kept up, at 72 ms. No node used more than 0.6 of a core, status named no limit, and there was no recovery. So the servers' own limit was not found.

### Pauses

On 12 + 3 machines at 29,400 saves a second, which is 70% of the 42,000 that twelve have kept up, with 6c4bda1. The faults came in this
order, in one run. Every pipeline machine had a log. The [independent checker](../docs/promises.md) passed, and all replicas agreed afterwards.

| fault | longest gap in commits | slowest save | caught up after |
|---|---|---|---|
| none | 20 ms | 0.5 s | |
| power loss, a storage machine | 20 ms | 0.5 s | |
| power loss, a pipeline machine | 380 ms | 1.0 s | |
| power loss, two pipeline machines | 840 ms | 2.7 s | 6 s |
| power loss, all machines, started again about 5 s later | 6.8 s | 12.6 s | 29 s |
| a storage machine cut off for 8 s, like those below | 40 ms | 3.5 s, but see below | |
| a pipeline machine cut off | 440 ms | 1.4 s | 4 s |
| a pipeline and a storage machine cut off | 360 ms | 1.7 s | 4 s |
| a pipeline machine cannot send; cannot hear | 380 ms; 400 ms | 1.9 s; 1.4 s | 5 s; 4 s |
| two pipeline machines cannot reach each other | 440 ms | 2.1 s | 5 s |
| a log's disk slowed to 5 MB/s, for 10 s | 500 ms | 1.7 s | 7 s |
| a storage disk slowed to 2 MB/s | 20 ms | 0.5 s | |
| the pipeline's clocks jump an hour, and back | 60 ms | 0.4 s | |
| 10 ms round trips and 1% packet loss, everywhere, for 10 s | 280 ms | 3.8 s | 16 s |
| a pipeline and a storage machine destroyed, and 35 s later, unplanned, a second pipeline machine | 860 ms | 3.8 s | 40 s after the first |

Failures were silent, so those gaps include the 400 ms of `--failure-timeout`. Gaps are good to 20 ms. The cluster has caught up, counted from the
fault's start, once the slowest save in a usual 20 ms is under half a second again.

The 3.5 s was not the partition's doing. One of the clients was still working off its backlog from the power loss before it. Its slowest save fell steadily,
from 6.3 s ten seconds before the cut to 0.3 s nine seconds into it. The two others whose records we have saw at most 0.2 s while the machine was away.

The last row did not go to plan. We lost a client machine together with that second pipeline machine, probably because their host took them back.
So the figures and Quillbox's audit are those of three clients of four, none of which saw an error, and the load was a quarter less from then on. Only the
destroyed pipeline machine's replacement joined before the end. An earlier run, at 26,000 with an older build, replaced both: its gap was 460 ms. But that run
[stayed behind for 170 s](scale.md#catching-up) during the partitions.

On 75 + 19 machines at 124,000 a second, killing both nodes of a pipeline machine left gaps of 100 to 190 ms in the steps of the six clients that were measuring just then.

We repeated most of this with 99d2e1e, on the twelve servers of [the section above](#120-servers-beside-12), but at a lighter load: 8,000 saves a second, beside the checker's
own 2,000 transactions and its large commits. The checker passed, Quillbox saw no error and passed its audit, and all replicas agreed.

| fault | slowest transaction |
|---|---|
| power loss: a storage machine; a pipeline machine | 0.2 s; 1.0 s |
| a storage and a pipeline machine cut off; a pipeline machine cannot send | 1.4 s; 0.9 s |
| a storage machine frozen | 0.4 s |
| power loss, all machines, started again 6 s later | 10.1 s, with a gap of 7.5 |
| power loss, a storage and a pipeline machine, which came back erased | 0.9 s |
| a log's disk slowed to 5 MB/s | 2.0 s |
| clocks jump an hour; 10 ms round trips and 1% loss | 0.2 s; 0.4 s |

## The model

For each save, with its two reading transactions, as measured at the peak:

| | CPU | at 250,000 a second | bytes received a second |
|---|---|---|---|
| storage | 243 µs | 61 cores | 2.5 GB |
| logs | 55 µs | 14 cores | 3.4 GB |
| proxies | 30 µs | 7 cores | 1.0 GB |
| resolvers and sequencer | 12 µs | 3 cores | 90 MB each |
| clients, with the benchmark's checks | 255 µs | 64 cores | 2.1 GB |

A node's event loop is one core, and should average under half of it. So we work out that Quillbox needs:

| | machines | each | at peak |
|---|---|---|---|
| storage | 120 | 8 cores, 2 nodes, 2 TB of SSD, 10 Gbit/s | 0.3 of a core for each node; 1 TB of data |
| pipeline | 30, and 6 spare | 4 cores, 2 nodes, 200 GB of SSD with a fast sync, 10 Gbit/s | up to half a core for each node; 1 Gbit/s into a log, and 1.8 out of a proxy |

The data decides the number of storage machines. A log writes 120 MB/s and keeps about 4 GB. It keeps more while a dead machine's data is copied elsewhere: 75 GB for ten minutes.

Three things in this are **not measured**:

- Two nodes on a machine, and a network that costs no CPU.
- Storage with [1 TB on each machine](../docs/capacity.md#a-terabyte-on-one-server). Cold reads and compaction will cost more than the table says, which is
  what the 8 cores are for. Measure a few machines at full size before buying 120.
- TLS at this size. [journal/security.md](security.md) has its cost on one machine.

## A thousand nodes

We have never had a thousand machines.

### Measured, as processes on one machine

With 100 MB of data, and 1,500 saves a second offered.

| cores | build | log teams, proxies | outcome |
|---|---|---|---|
| 30 | a84cd10 | 16, 24: the defaults then | All done, with a **p99 of 1.5 s** and some needless recoveries. A killed log left a gap of 0.4 s. The audit passed ([raw](earlier-results/thousand-processes.txt)) |
| 8 | 5235eb5 | 1, 2, by `configure` | All done, with a p50 of 99 ms and a p99 of 261. The audit passed |
| 8 | 5235eb5 | 16, 24: the defaults then | **No save committed.** Controllers were elected and deposed until we stopped it |

With sixteen teams, every round of commits is 14,000 messages from logs to storage, and eight cores can pass about ten rounds a second. So the defaults now follow the cores:
on eight they are one team and two proxies. [crowded-machine](bugs/crowded-machine.md) has the runs.

### Modelled, on a thousand machines

From [the simulator with its cost model](cost-model.md), at e63ecf5, with a round trip of 1 ms, 325 MB of data and 0.4 s for each rate ([raw](earlier-results/modelled.txt)).

| saves a second | save p50 and p99, ms | the sequencer, in cores | the mean log | the mean storage node |
|---|---|---|---|---|
| 25,000 | 23, 46 | 0.55 | 0.36 | 0.04 |
| 100,000 | 24, 137 | 0.62 | 0.39 | 0.07 |

On 120 machines the same model put the median save at 27 ms, where we measured 51 and 70, so it is hopeful. It says what limits a thousand, nearest first:

1. **Logs tell every storage node of every round,** mostly with nothing to say. Each log sends 33,000 messages a second whatever the load, which is a third of its core.
   More teams help only by spacing the rounds, half a millisecond for each, which is why a save takes 23 round trips. Relays between logs and storage would lift this limit, and are not built.
2. **One sequencer** exchanges messages with every log, proxy and resolver in every round, and passes on 330 bytes for each save. Drawn out in a straight line, the table fills it at about 500,000 saves a second, so **a thousand machines would commit at most twice what 120 do**.
3. **Every commit waits for the slowest resolver, and for each team's third log.** The model has no slow hosts. Real ones set the tail on 120 machines already.
4. **The counts of roles** that a cluster picks by size stop at 24 proxies, 8 resolvers and 16 teams. Load or `ledgerline configure` raises them, to at most 256.
5. **One controller and one distributor** hear from every node. Each took under a fifth of a core.

## Modelled

From [the simulator](cost-model.md), with a round trip of 1 ms and the counts set by hand. This is of a later build, whose roles follow the load. On [twelve storage machines](earlier-results.md#measured-on-12-storage-machines), it had each role's CPU within a fifth, and **half the latency**.

| storage nodes | 906 | 60 | 120 | 240 |
|---|---|---|---|---|
| saves a second | 15,000 | 50,000 | 100,000 | 200,000 |
| proxies, resolvers, teams | 1, 1, 1 | 4, 1, 2 | 7, 2, 4 | 13, 4, 8 |
| save p50, ms | 11.0 | 10.5 | 12.6 | 17.3 |
| cores for a storage node | 0.01 | 0.23 | 0.25 | 0.26 |
| for a log | 0.53 | 0.39 | 0.44 | 0.41 |
| for a proxy | | 0.47 | 0.54 | 0.53 |
| for a resolver | | | 0.57 | 0.74 |
| for the sequencer, with the roles that are blank | 0.93 | 0.70 | 0.84 | 0.81 |

**The sequencer sets the limit.** It exchanges messages with every log and proxy in each round, so rounds lengthen as those multiply. We expect about 50 ms at 1,000,000 saves a second, and have not run that.
