# One batching rule

**As it stands:** a round begins at once, unless the last began less than an interval ago, and never waits for the one before it to end (`Pacer`). The servers' intervals now [follow load](front-threads.md).
The interval is [0.5 to 1 ms](client-batches.md) in a client. In a proxy and in the sequencer it is 1 ms in a small cluster, and grows with the number of proxies and teams. A full batch, or a turn at a hot range, waits 1.25 ms less, which there is not at all.

## The problem

Seven rules decided when something was sent: the client's rests with their credit, its gathering, the proxy's rests, its linger, its gathering, the sequencer's pace of batches, and the watermark's rest.
Three of them grew when batches were slow, which made batches slower. Rounds of read versions ran one at a time, in the client and again in the proxy. At 1 ms and 15,000 saves a second,
a read version took 8.9 ms for its two round trips, and a commit 16.4.

Five more mechanisms served only a quiet cluster on loopback: busy polling, alerts, rushed turns, the near proxy and the client's own confirmation of read versions.
Each was off at the main job's rates, by its own test for quiet, so none could earn anything there.

Early turns handed out a version before it was committed. Across a network they gain nothing: the data reaches storage one round trip after the commit, and so does a read that is sent at the commit.

All of that went in cd773d5, with the sequencer's two rules following in de69ce2.

## Choosing the interval

Sixteen nodes, 1 ms, in memory, an idle machine, one run each of 7 s. The forwarders were nearly saturated, so every figure is high, and fewer messages help more than they would on a real network.

| client, proxy, sequencer, in ms | at 15,000: save p50, p99 | saves a CPU-second | at 32,000: p50, p99 | saves a CPU-second |
|---|---|---|---|---|
| 0.5, 0.5, 0.5 | 13.8, 21.6 | 1,850 | 20.2, 94 | 2,960 |
| 0.5, 0.5, 1 | 13.5, 26.3 | 1,880 | 20.5, 65 | 3,000 |
| 1, 0.5, 1 | 12.7, 19.7 | 1,990 | 18.7, 53 | 3,040 |
| 0.5, 1, 1 | 13.0, 19.9 | 2,120 | 16.5, 51 | 3,130 |
| 1, 1, 0.5 | 13.1, 17.7 | 2,000 | 17.1, 48 | 3,090 |
| **1, 1, 1** | 13.1, 18.4 | 2,170 | 17.0, 70 | 3,100 |
| 2, 1, 1 | 13.8, 22.9 | 2,170 | 17.1, 42 | 3,220 |

I had expected half a millisecond to save three quarters of one on the median. It saved nothing: a sync takes about that long, so closer rounds only queue at the logs' disks.

A proxy at first had one round for read versions and another for commits. They now share one (4305447), and with it their writes to each log and to the sequencer.

The [cost model](cost-model.md) showed the sequencer's thread full of messages at 120 nodes, and logs waking storage for empty entries. So the intervals grow with the cluster:
3 ms with ten proxies or five teams.

## What it costs

- Rounds come four times as often as they did under load, and reads that begin together are fewer. At the same rate, a save takes a fifth more of the servers' CPU than it did.
- One thread on loopback, with one transaction at a time, now begins at most a thousand a second.
- At the top rate, admission control is still its own mechanism ([admission](admission.md)). We did not put it on trial.

## Urgency in a large cluster

A round that holds a turn begins at once. On 120 machines at 100,000 saves a second, some round nearly always held one: the sequencer ran 460 rounds a second where its interval allows 285.
More conflicts made more rounds, and those more conflicts. So an urgent round is now early by at most 1.25 ms, which changes nothing up to two proxies and one team.
In [the cost model](cost-model.md), at that size and rate, the sequencer's sends fell from 61,000 a second to 39,000, a log's from 27,000 to 16,000, and the median save from 31 ms to 27. Other small changes lie between those two runs.
