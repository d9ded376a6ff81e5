# Scale

[docs/capacity.md](../docs/capacity.md) has the final figures, and describes the machines. They were noisy:
the same build on two sets of twelve saturated at 35,000 and at 50,000 saves a second. Each figure below is one run.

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
for up to two minutes. The second run, in the capacity page, was at 70% of the highest rate *kept up*, 25,000.
So its slowest saves are not comparable with the first's. Lowering the rate made the test easier, and the backlog that
the first run found is not fixed: the second run is a measurement, not a pass.

The operator's guide was followed on five machines with TLS: found, restart in turn, grow, exclude, check, and a
power cut with one machine declared lost. Those machines ran no systemd, so the unit was installed but nodes were
started by the guide's plain command. Under 5,500 saves a second, 70% of a closed loop of 600 clients, the longest gap in all of
the restarts, growth and exclusion was 58 ms, and no error reached the application.

## Left as it is

- 250,000 saves a second, and 80% of the small cluster's saves per core, were both missed.
- Offered too much, a cluster can do a tenth less than its best.
- The slowest save after a partition is often over the 3 s that we wanted.
- A node that is blamed stays out for a minute, and roles double up on the remaining pipeline nodes
  rather than use an idle storage node.
- Twice, a node that had just started was made a log and did not answer within 400 ms, which cost that much again.
  Once it had old logs to read; once it was on a new machine.
- A coordinator that comes back from a partition deposes a healthy controller, and up to six elections follow
  within 160 ms. Commits do not wait for those.
- No fault was tried on the 120 machines.
