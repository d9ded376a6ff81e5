# Three stalls that nobody could explain

**As it stands:** 0.3 s without requests lets a rate limiter open again. Hedges back off, subscribers that are behind share their reads of a log's disk, and an accuser does not count time that it lost itself.
The hedges of storage are now [the cursor's](log-cursor.md), and elections are in [failure-detection.md](failure-detection.md). The runs are of [the earlier pipeline](commit-pipeline.md).

[The comparison](loopback.md) left three: the first load after a rest, a thousand nodes at 1,500 saves a second, and the worst
spans of a long run. We used one method for all. A temporary build printed, with the time, the count of every `probe`, each step of a shut
valve, each backlog, and every late timer, slow sync and slow batch, in nodes and in clients. Other work shared the machine throughout.

## The first load after a rest

We suspected huge pages, memory that the host had taken back, cold clients, and shard moves. **It was none of them.** Sixteen nodes that had
rested for 20 s took 16,000 saves a second from the first moment, with a p99.9 of 10 ms. And in the run with 498 ms, commits never
paused for more than 26 ms, while reads waited as long as saves. So transactions were waiting for their read versions.

A [valve](admission.md) is steered only when a request comes. The benchmark's bulk load sometimes ran into a backlog, and ended while the valve was
near its floor of 50 a second. The next request, however much later, found the note that somebody had had to wait, so the valve stayed shut
and climbed step by step. Now a lull of 0.3 s clears that note (427710a).

With nodes of 128 MiB, every load shuts the valve. Sixteen of them on 5 cores, tmpfs, a load of 100 MB, a rest of about 7 s, then 4,000 saves a second for 2 s, in turns:

| | runs in which the valve was still shut | save p99.9, ms |
|---|---|---|
| before | 3 of 5 | **1,050**, 28, **132**, 27, **215** |
| after | 0 of 5 | 29, 40, 18, 30, 43 |

We did not catch it with the default memory, in two runs, so for the comparison's own runs this is an inference from their shape.
A light load that follows a heavy one *without* a lull still has to climb.

## A thousand nodes

**We could not reproduce the failure as it was.** On this machine the unchanged build passed `crowd --nodes 1000`, at 1,500 saves a second and on the
real disk, with 95% of the processors busy. Each of 400 batches a second wakes every node, so that run has no slack, and the VM on which it
failed may have been a little slower. So we made it worse: 500 nodes on 8 cores, with the same load and the same 2,000 clients. That collapsed,
in two ways. One hiccup started each, and the cluster's own remedies kept it going.

| what we saw | cause | change |
|---|---|---|
| The logs delivered 400 messages a second instead of 45,000, while storage hedged 29,000 times | Every server asked a second and a third log after 15 ms, on new connections, and went on waking every 15 ms | The wait doubles with each recent hedge beyond two (747da96) |
| Up to 1,200 reads of the disk a second, for the same few megabytes | Subscribers that had fallen behind each read a span for themselves, unless another's read had already finished | They share the read (50fc3dd) |
| 2,000 clients took 52 s to commit once | A new client knows no latencies, and asked another of the 24 proxies every 20 ms | That wait doubles too (747da96) |
| Dozens of nodes "went silent" in the same millisecond | We take it that the controller was the one behind. Its three steps of patience allowed for a pause, but not for a long queue | Steps that end late do not count (51f9278) |
| Eleven elections in three seconds | The controller resigned for being starved, as the busiest process on a full machine always is. Each successor was deposed before it had got through the crowd to the coordinators | In a large cluster it stays. Coordinators hold back longer, and also when they have only seen a rival stand (529e73e) |

Storage servers of a large cluster also poll their assignments every 8 s instead of every 2. Their watches tell them sooner.

"Hung" transactions were most likely not lost, but queued. With storage seconds behind, every valve went to its floor, and the scenario
allows 3,000 transactions only 30 s to finish. On a real disk the logs' repeated reads would wait with the processors idle, which
fits the second failed run, but we have not seen that.

| 500 nodes on 8 cores, tmpfs, one run in each row | 2,000 clients, s | saves a second before the kill, and after | elections | draining and the audit, s |
|---|---|---|---|---|
| before | 6.3 | 1,273; 577 | 37 | 17 |
| shared reads, storage's hedges, the coordinators' holding back | 1.3 | 789; 1,018 | 9 | 2 |
| the same | 52 | 1,680; 1,539 | 23 | 2 |
| and the clients' hedges, the polls and the late steps | 1.0 | 1,111; 928 | 11 | 2 |
| the same | 2.0 | 1,576; 1,400 | 10 | 2 |

Every answer was right. **That machine is still overloaded:** p99 is 3 to 5 s, there are still five or so needless recoveries, and one kill left a gap of 1 s.
The controller's staying in office came after these runs.

`crowd --nodes 1000`, on 32 cores and the real disk, with the `release` build:

| | formed in | 2,000 clients | idle median, with data | of 1,500 saves a second; p99 | gap after a kill | needless recoveries |
|---|---|---|---|---|---|---|
| before | 2.7 s | 0.6 s | 0.41%, 30.1 MB | 1,512; 209 ms | 106 ms | 0 |
| after | 2.7 s | 0.4 s | 0.43%, 30.7 MB | 1,479; 207 ms | 195 ms | 0 |
| and a node's connections tick together | 2.6 s | 0.5 s | 0.33%, 29.9 MB | 1,507; 191 ms | 112 ms | 0 |

An idle server has a connection to each of sixteen teams, and each had woken it once a second for a ping. With the last build, the cost of a node does not grow with the cluster:

| nodes | the median idle node's CPU: empty; with data | its memory, 10 s after the data was spread |
|---|---|---|
| 10 | 0.92%; 1.18% | 145 MB |
| 100 | 0.16%; 0.34% | 42 MB |
| 1,000 | 0.12%; 0.33% | 30 MB |

Ten nodes miss the 0.5%: below 64, every node sends ten heartbeats a second. The small clusters miss the 30 MB too, with the same 100 MB of data on fewer
nodes. The busiest of a thousand takes a fifth of a core.

The slower hedges and verdicts did not lengthen a pause: on 8 nodes and tmpfs, 13 kinds of kill left gaps of at most 50 ms, and 8 kinds of freeze at most 517.

Not built:

- **Fewer batches, to leave such a machine slack.** Proxies could gather for longer when batches are slow. But on separate machines
  batches are slow because of the network, and a light load would then wait for nothing.
- **Holding back entries that have nothing for a subscriber.** A read would then have to ask all sixteen teams. At 13 reads a second for each server,
  that is as many messages as now.

Any three machines that were far behind used to shut the valves, though among a thousand they are hardly ever one team. Now the distributor tells the controller
the teams, and the best member of the worst team decides. More than a tenth of the machines count too, team or not, since the logs keep what they lack; below 30
machines that is the old rule. We had thought of sending only the teams of servers that lag, but that takes a round trip, and all the teams are no larger than the list of servers already sent.

Left as it is: after the crowd
and the load, a few nodes with a budget of 128 MiB had 200 to 450 MB resident, the coordinators above all. [That was the allocator, and buffers](footprint.md).

## The worst spans of a long run

We suspected compaction, discards, the heap and shard moves. In a traced run of 450 s at 30,000 saves a second, on the real disk, **the servers
did not stall.** In its last 313 s no valve shut, the latest timer of any node took 29 ms, the slowest sync 24 and the slowest batch 48.

The spikes came every ten seconds, which is Quillbox's own storm: for 50 ms every sync is a device that starts afresh, and that makes 40,000 more reads.
The threads of the load generator, which also check every answer, then run 50 to 90 ms behind, and all their transactions are charged for it.
The comparison's 108 ms at 32,000 fell in a storm's second too, when the longest gap in commits was 11 ms.

| save p99 of each second, in ms, from 260 s on | least | median | most |
|---|---|---|---|
| the 19 with a storm | 24 | 44 | 61 |
| the other 171 | 14 | 20 | 31 |

To make sure, a second process sent 1,500 small transactions a second beside 13,000 saves. In the five seconds with a storm its commits had a p99 of 4 to 5 ms, as
at other times, while the saves' was up to 42.

The generator has little in hand. While builds filled the machine, its threads fell 14 s behind and took two minutes to catch up, again with no backlog at the servers.
That spoils the first four minutes of this run as a measurement. We left the generator alone, since to spare it would make the benchmark easier.

So the five bad spans of the comparison were probably storms on a slower moment of the VM. We have not shown why they came late. And that run had one gap in commits of
124 ms, which no storm explains; [the host's disk](log-disk.md) has done such things.

### With twelve client threads

At 99d2e1e. On an idle 32-core VM (AMD EPYC) with a real disk, the `release` build, servers on 16 cores and clients on the other 16.
One run of `bench quillbox --threads 12 --rate 30000 --seconds 520 --interval 20`, through the C API, on sixteen nodes. There was no time on that machine for the full 600 s.

A save had a p50 of 7.9 ms, a p99 of **19.2** (target 25) and a p99.9 of **32.5** (target 50). The slowest took 141 ms, and the longest gap in commits was 36 ms.
There was no error and no recovery, and the audit passed. The first span includes the 2 s of warm-up, and the last is only 2 s long.

| minute | save p99 of each span, ms | p99.9 |
|---|---|---|
| 1 | 32.3, 23.9, 23.5 | 50.1, 36.6, 40.7 |
| 2 | 17.8, 19.7, 19.0 | 32.2, 32.2, 28.6 |
| 3 | 17.5, 18.4, 17.3 | 30.0, 31.8, 33.4 |
| 4 | 17.8, 16.8, 18.0 | 28.3, 26.9, 31.6 |
| 5 | 17.9, 18.2, 17.2 | 30.1, 30.4, 31.7 |
| 6 | 19.4, 16.5, 15.4 | 37.3, 27.3, 29.1 |
| 7 | 17.4, 16.4, 17.1 | 30.2, 29.7, 27.9 |
| 8 | 15.8, 16.1, 15.4 | 23.5, 26.4, 25.5 |
| 9 | 15.1, 16.5, 13.6 | 24.3, 30.1, 17.9 |

**The late spikes did not come**, which fits our explanation. But the rest is worse than the comparison's run, with its p50 of 5.4 ms and p99 of 10.7. The servers took 9.8 cores against 7.8
(3,072 saves a CPU-second against 3,847), and the clients 0.36 ms a save against 0.19. The VM, link-time optimisation, the number of clients and the code all differ, and we
have not told them apart. More clients should mean fewer reads in each message. The VM's processors also waited 114 s for the host's, of 12,870 s used.

Then the same cluster, on fresh data, with 2,000 clients for 12 s: 51,635 saves a second, 4,173 for each server CPU-second, and 0.25 ms of the clients' for each. The clients used 12.7 cores and the servers 12.4.
