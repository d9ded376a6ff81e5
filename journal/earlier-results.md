# Results of earlier builds

**As it stands:** [the manual](../docs/results.md) has only figures of the present release. These are the ones that it gave for protocols 9 to 11, and [`earlier-results/`](earlier-results) has what those runs printed.
Slashes part the runs, and misses are in bold.

## Protocol 9

Everything below is of protocol 9 or before. It stands beside the first design, which the same load generator drove. † marks a build of protocol 9 with four more small fixes to the controller and sequencer.

In memory, protocol 10 had a top rate 5 to 10% lower than protocol 9, did 5 to 11% fewer saves for a server's CPU-second, and cost clients up to a fifth more.
Since protocol 10 the engine does not pin its index blocks, and [commits of 10 MB](bugs/large-commit-narrow-network.md) are about a third slower.
In the simulator, copies of shards take up to four times as long over round trips of 100 to 300 ms, since [they are paced](bugs/long-queues-delay-heartbeats.md).

### Real conditions

`ledgerline-bench real-conditions --rate 12000 --clients 3000`, with the `--length` that each row gives, on VMs of 32 AMD threads.
Sixteen nodes on 16 cores, 1 ms apart, with five times more data than memory, from 30 s after the load. The builds took turns, three runs each, and one of ours was the first ten-minute run.
The first design ran for 30 s at each rate. [real-conditions.txt](earlier-results/real-conditions.txt) has what they printed.

| | protocol 9 | first design | target |
|---|---|---|---|
| 12,000 saves a second for 90 s: p99, ms | 20.7 / **29.5** | 5,600 to 8,000, at only 2,000 a second | 25 |
| its p99.9 | 38 / 44 | | 100 |
| for ten minutes: p99, p99.9 | **3,201, 3,736 / 31,162, 31,916** † / **237, 967** † | | 25, 100 |
| saves a second at saturation | 16,080 / 15,460 | 7,240 / 7,800 / 8,260 | |
| for each server CPU-second there | **1,350 / 1,330** | 660 / 640 / 710 | 2,000 |
| bytes written for each byte sent to a server | 1.4 to 2.2 | 6 to 25 | 3 |
| files over data | at most 1.47 | at most 1.34 | 1.5 |
| [loading](bulk-loads.md) 7 GB, MB/s | **83 / 80** † / **99** † | 33, in an earlier review | 100 |

**We have not held 12,000 for ten minutes.** In the first two runs every save was done and the audit passed, but a backlog built up: of 3 s in the first, and of 30 s in the second.
Their hosts withheld 0.7 and 2.7 cores on average, where the good 90 s run lost 0.1. We do not know how much of the miss is theirs. The second fell behind at 180 s, about when the collector reaches its steady state,
and had caught up by 540 s. In both, a recovery parted the roles and put a log on a storage node, which was then the busiest.
A third run, on a quiet Intel host and with no audit, had no recovery and a median of 10.3 ms. But it had stalls of up to 2 s from its fourth minute on, and so a p99 of 237 ms. So the miss is not only the hosts'. We have not found the stalls' cause.

From builds before that, one run each:

- [Beside FoundationDB](beside-foundationdb.md), at three tenths of the scale, we did 8,770 saves a second at saturation against 2,610, and 1,960 for each CPU-second against 630. It needed 3.3 GiB of memory, and we had 1.2.
- With data 10 and 20 times memory, [saturation](cold-reads.md#the-result) was 14,890 and 11,610.
- A load of 4 GB ran at 133 MB/s at random, and at 110 in key order.
- [Repair](shard-moves.md) ran at 218 MB/s, with 1.4 times the calm p99.

### In memory, at a round trip of 1 ms

Sixteen nodes on 16 cores of a VM with 32 Intel threads. Three runs of each, alternating. [sixteen-nodes.txt](earlier-results/sixteen-nodes.txt) has what they printed.

```sh
ledgerline-bench quillbox --rate 15000,24000,32000 --clients 1500 --length 10s --warm-up 3s
ledgerline-bench quillbox --rate 32000 --length 10min
ledgerline-bench quillbox --round-trip 0 --clients 1000 --length 10s --warm-up 3s
ledgerline-bench hot --length 5s --rate 25000
```

| | protocol 9 | first design | target |
|---|---|---|---|
| 24,000 saves a second: p99, ms | 23 / 23 / 22 | 32 / 33 / 27 | |
| 32,000: p99 | **31** / 23 / **45** | 51 / 42 / 35 | 25 |
| the same for ten minutes † | **26.0** | | 25 |
| saves a second on loopback | **42,300 / 44,100 / 44,700** | 44,800 / 48,900 / 48,200 | no fewer |
| commits a second on one hot key | **214 / 222 / 222** | 142 / 145 / 145 | 250 |

At 32,000 the one node that [orders all commits](one-node-orders.md) is nearly full, and its roles parted in all runs but the one with 23 ms.
[Over 2,000 connections](many-clients.md), an earlier build did **12,000** a second within 25 ms on loopback, and had a p99 of **110 to 146 ms at 8,000** with a round trip of 1 ms.

### Failures

`ledgerline-bench failover --rate 22400` on the same cluster †, once for each failure.

| | longest gap in commits, ms | slowest save, ms | target |
|---|---|---|---|
| a log is killed; frozen; its disk stalls | 14; 16; 15 | 69; 67; 54 | no save over 100, where a freeze took 650 |
| the sequencer is frozen | 270 | 576 | a gap of 400 |
| two machines are frozen, three pairs | 524; 599; 288 | 907; 1,134; 614 | a gap of 1,000 |

With one proxy, a frozen proxy is a frozen sequencer. With two, an earlier build had a gap of 16 ms.

**One slow log is replaced after 30 s, where the first design took 0.9 s and aimed for 2.** No commit waits for it meanwhile, but its team has no log to spare.

### Separate machines

One run each, on noisy VMs 2 to 4 ms apart. [The journal](capacity-runs.md) has the details and the raw data.

| | protocol 9 | first design | target |
|---|---|---|---|
| 12 machines of 8 cores †, 20,000 saves a second, two steps: p50, p99 in ms | **29, 72; 22, 155** | 35, 182; 25, 79 | half of each |
| 12 of 3 cores | **only 16,000 done**; with two proxies **34, 60** | 224, 661; with two, 30, 53 | half of each |
| 120 storage machines, 100,000 a second | **70, 132**: 27 round trips | 75, 166, on other hosts | 15 round trips; a quarter of the p99 |
| 250,000 a second for five minutes, with the counts of roles set by hand | held, with no recovery: 146, 1,481 | at most 140,000, in an earlier review | held |

### Backups

[Restore](backup.md) does **147 to 185 MB/s** onto a real disk and 225 onto tmpfs, against a target of 200. A continuous backup costs the main job 3 to 4.5%, and is at most 3 s behind.

## Measured on 12 storage machines

VMs with one node each: 12 for storage (2 cores), 14 for the pipeline (3 cores), and 8 for clients (4 cores), with 1.6 to 2.4 GB of data.
A ping took about 2 ms, with a p99 of 7 to 16. Each figure is one step of 10 to 15 s, for the median client ([the steps](../docs/benchmarks.md#on-separate-machines)). Every answer was checked, and every audit passed.

The load quadrupled in a minute:

| saves a second, all done | 10,000 | 13,200 | 17,600 | 22,800 | 30,400 | 40,000 | 40,000, next step |
|---|---|---|---|---|---|---|---|
| proxies, resolvers, teams at its end | 1, 1, 1 | 1, 1, 1 | 2, 1, 1 | 2, 1, 1 | 3, 1, 1 | 3, 2, 2 | 3, 2, 2 |
| save p50 and p99, ms | 30, 68 | 48, 108 | 60, **1,666** | 29, 140 | 92, 301 | 58, 377 | 56, 134 |
| saves for each server CPU-second | 1,960 | 2,520 | 2,770 | 2,670 | 3,100 | 3,120 | 3,150 |

**From a cold start, roles take seconds to come.** At 25,000 a second, saves took 200 to 460 ms for eight seconds. Then p50 and p99 were **27 and 49 ms**, at 2,570 saves for each CPU-second.
At 40,000, saves took several seconds throughout the first 15, and then 70 and 251 ms. These runs added proxies only at 65 MB/s each, which was late.

## At rest

The median node of the `crowd` scenario, with a budget of 128 MiB, in the `dist` build and on tmpfs. We wanted at most 0.5% of a core and 30 MB.

| nodes | empty | with 100 MB of data in the cluster |
|---|---|---|
| 10 | 0.49%, 23 MB | **0.8%, 52 MB** |
| 100 | 0.11%, 23 MB | 0.36%, **31 MB** |
| 1,000 | 0.09%, 23 MB | 0.18%, 24 MB |

Of that, 20 MB is the program, which nodes on one machine share. A node at rest keeps its caches, so it takes more if it has more data and a larger budget.
[journal/footprint.md](footprint.md) has the details.

## A thousand processes on one machine

    ledgerline-bench crowd --nodes 1000 --rate 5000

On 32 cores, in one run, they did **4,200 of 5,000 saves a second, with a p99 of 2.1 s**, where we wanted all within 100 ms. There was no needless recovery, and a killed log left a gap of 190 ms.
After every process was killed, the cluster was whole again in 71 s by itself, and passed its audit.

## Backups and restores, with protocol 11

These rates are from [a few runs](ingestion.md#measured) of `scripts/measure-backup`, with up to 4 GB and 12 nodes on one machine. Nothing near 40 TB has been run.

| | measured | worked out for 40 TB |
|---|---|---|
| the log | 739 MB/s with two workers, and no more with eight | A peak of 750 MB/s on 120 nodes gets 30 to 33 workers |
| a snapshot | 559 MB/s with two workers, and 1,942 with eight | Nine hours take 1.2 GB/s, from 39 workers |
| a restore of all keys | 334 to 368 MB/s, onto six storage nodes that share one disk | 32 hours on that machine. Four hours take 2.8 GB/s, or eight such machines, if the rate grows with them |
| a restore by ordinary commits | 119 to 136 MB/s | The log since the snapshot is replayed in this way, on top: about two hours for each terabyte, until the cluster adds proxies and logs |

At 29,000 saves a second, the backup was at most 3.9 s behind. To try a backup that is too large to keep, `ledgerline-bench sink` is an S3 server that checks each file and discards it.
