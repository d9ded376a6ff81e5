# What protocol 11's safety rules cost

**As it stands:** the rules stay as they are. Against 7f152596, a bulk load in key order is about 8% slower, and a Quillbox save costs a client 3 to 8% more CPU.
Median latency, saturation, the servers' CPU, a load at random and the pause when the sequencer is killed did not change measurably. Data beyond memory was not measured.

## The problem

Protocol 11 added [foundings](foundings.md), [an identity for each store](store-identity.md), [one gate for erasing](erasing.md), and [index versions](bugs/half-built-index-answers.md) in the record layer.
None had been timed on real processes. The simulator's cost model had bulk loads 4 to 8% slower with the gate, which was less than its seeds differed.

## The runs

7f152596 and 9ed50881 took turns, three runs each, with no warm-up run, on a VM of 32 AMD EPYC threads and 128 GiB that ran nothing else. Both were `--release` builds, and each used its own `ledgerline-bench`.
Fixes after 9ed50881 are not in these figures. One run was these four commands:

```sh
ledgerline-bench quillbox --rate 15000 --clients 1500 --length 10s --warm-up 3s
ledgerline-bench failover --rate 15000 --cases kill-sequencer.
ledgerline-bench load
ledgerline-bench load --ascending 1
```

The first two checked every answer and passed their audits. Each load was stopped once it had printed its speed, so **the loads were not audited**. They are 2 GB, with no limit on the kernel's cache.

| | 7f152596 | 9ed50881 | medians |
|---|---|---|---|
| the host kept the cores waiting, s in all | 3 / 5 / 5 | **55** / 2 / 3 | |
| 15,000 saves a second: save p50, ms | 11.0 / 11.4 / 11.1 | 12.4 / 11.1 / 11.1 | the same |
| save p99 | 15.8 / 15.9 / 17.3 | 20.8 / 20.9 / 15.7 | **+31%** |
| save p99.9 | 26 / 26 / 48 | 43 / 27 / 25 | +6% |
| sync p99 | 9.7 / 10.0 / 10.2 | 13.4 / 10.2 / 9.8 | +1% |
| saves for each server CPU-second | 2,220 / 2,320 / 2,320 | 2,250 / 2,260 / 2,360 | -2% |
| the clients' CPU for each save, ms | 0.421 / 0.418 / 0.418 | 0.442 / 0.431 / 0.425 | **+3%** |
| 1,500 clients: saves a second | 34,500 / 34,900 / 32,700 | 28,300 / 34,000 / 33,400 | -3% |
| for each server CPU-second | 2,930 / 3,020 / 2,820 | 2,780 / 2,960 / 2,890 | -1% |
| the clients' CPU for each save, ms | 0.253 / 0.252 / 0.271 | 0.287 / 0.268 / 0.273 | **+8%** |
| a load at random, MB/s | 201 / 211 / 204 | 205 / 212 / 190 | the same |
| in key order | 190 / 176 / 180 | 178 / 165 / 160 | **-8%** |
| save p99 in the 3 s before the sequencer is killed, ms | 22.5 / 15.7 / 14.2 | 14.8 / 15.4 / 27.0 | -2% |
| longest gap in commits when it is killed | 26 / 38 / 49 | 36 / 35 / 33 | -8% |
| the slowest save then | 101 / 109 / 126 | 76 / 87 / 86 | **-21%** |
| until p99 is back, s | 0.25 / 0.25 / 0.25 | 0.25 / 3.25 / 0.25 | the same |

A change is in bold if the new median lies outside the old build's range.

## Likely causes

No change was timed by itself, so these are from reading.

- **The load in key order** was slower in each pair, by 6, 6 and 11%. The likely cause is the gate. Such a load keeps splitting and moving its last shard, and a move's source now asks the owners before it drops the rows.
  Rows that wait longer for that are more likely to be written to its disk. The test would be to compare the bytes that storage wrote, which `load` prints 11 s after its speed.
- **The clients' CPU** is likely the index versions, which Quillbox declares: a save has 13.34 mutations where it had 12.91, and a list reads one more range. In the two quiet pairs the rise was 2 to 3% at 15,000 a second, and 1 to 6% at saturation.
- **The p99 at 15,000** is probably noise. One of the two high runs had the busy host. The failover runs measure the same rate before their fault, and there each build had one high run of three. Steps of 10 s cannot settle it.
- **The late return of p99** in one run is a slow quarter second when the killed node starts again, 3 s later. Earlier builds had it too, as the next section shows, and its cause is not known.

**A wrong guess:** that the gate would slow every bulk load, as in the simulator. At random it made no difference that three runs can show.

## Earlier: what the fixes from 3cd6cf4 to protocol 10 cost

3cd6cf4 and 44b1853 took turns, three runs each, on a machine of 32 AMD EPYC threads that ran nothing else. Its host was busy at times.
Sixteen nodes, 1 ms apart, with data in memory, in steps of 10 s. Each build used its own load generator, since the record layer's format has changed.

| | 3cd6cf4 | 44b1853 |
|---|---|---|
| 15,000 saves a second: p50, ms | 10.9 / 10.5 / 10.7 | 11.3 / 10.9 / 11.6 |
| p99 | 17 / 15 / 15 | 16 / 15 / 18 |
| saves a second with 1,500 clients | 34,900 / 37,800 / 37,300 | 32,800 / 35,800 / 33,500 |
| for each server CPU-second there | 3,000 / 3,220 / 3,220 | 2,830 / 3,080 / 2,930 |
| the clients' CPU for each save there, ms | 0.232 / 0.216 / 0.218 | 0.272 / 0.250 / 0.259 |
| longest gap in commits when a log or the sequencer is killed, ms | 29 / 25 / 29 | 32 / 29 / 33 |
| until p99 is back after the sequencer is killed, s | 0.25 / 0.25 / 0.25 | 0.25 / 3.5 / 3.25 |
| longest gap when the sequencer is frozen, ms | 293 / 275 / 287 | 285 / 302 / 311 |
| the slowest save then | 489 / 444 / 480 | 478 / 540 / 529 |

So the top rate is 5 to 10% lower, a server's CPU-second does 5 to 9% fewer saves, and a save costs a client a sixth more. In two runs of three, p99 took seconds to come back after the sequencer was killed, and we have not traced why.
The benchmark restarts that node after 3 s, so it may be one slow moment when the node returns.
At dcbc1ea, with a frozen log as well, the slowest save took 0.15 s longer than at 3cd6cf4.

The steady load was run again at 02037d8, in the same way. The host was very busy during the first pair, and less so with each.

| | 3cd6cf4 | 02037d8 |
|---|---|---|
| 15,000 saves a second: p50, ms | 17.8 / 11.5 / 10.7 | 18.3 / 12.1 / 11.3 |
| p99 | 56 / 24 / 17 | 41 / 25 / 28 |
| saves a second with 1,500 clients | 27,900 / 32,700 / 37,000 | 21,800 / 30,600 / 34,500 |
| for each server CPU-second there | 3,100 / 3,190 / 3,260 | 2,750 / 2,870 / 3,030 |
| the clients' CPU for each save there, ms | 0.240 / 0.230 / 0.215 | 0.295 / 0.275 / 0.254 |

That is a top rate 6 to 7% lower (22% in the first pair), 7 to 11% fewer saves for a server's CPU-second, and a fifth more CPU for clients.
In the simulator, copies of shards take up to four times as long over round trips of 100 to 300 ms, since [they are paced](bugs/long-queues-delay-heartbeats.md).
[Commits of 10 MB](bugs/large-commit-narrow-network.md) are about a third slower. Data beyond memory has not been measured again, and the engine no longer pins its index blocks.
[Each bug's entry](bugs/README.md) has what its own fix costs in availability, formats and space.

## Earlier: protocol 9 beside the first design

These runs of e63ecf5 and 1aea678 took turns on a VM of 32 Intel threads, with one load generator. [sixteen-nodes.txt](earlier-results/sixteen-nodes.txt) has what they printed.

| in memory, at 1 ms | e63ecf5 | 1aea678 |
|---|---|---|
| 15,000 saves a second: p50, ms | 10.2 / 10.2 / 10.5 | 14.8 / 14.3 / 13.6 |
| p99 | 14 / 16 / 16 | 23 / 20 / 18 |
| saves a second with 1,500 clients | 41,100 / 43,200 / 40,300 | 34,800 / 39,500 / 40,600 |
| for each server CPU-second there | 3,510 / 3,710 / 3,430 | 3,610 / 4,380 / 4,520 |

Ten minutes of e63ecf5 at 32,000 had a p99 of 43 ms, with a compiler beside it. With 7423726 at 22,400 saves a second, killing the sequencer left a gap of 31 ms, and the slowest save took 98.
In [the earlier results](earlier-results.md), protocol 9 is e63ecf5, or 7423726 where marked †, and the first design is 1aea678.
