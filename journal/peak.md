# The peak with default settings

**As it stands:** protocol 11 did not hold it. Two runs on 120 storage machines did 235,000 and 215,000 of 250,000 saves a second, and never worked off the backlog of their start. Both held 150,000, at over 50 pings a save.
Nothing was lost or wrong, through seven power cuts. A large cluster then kept a quarter of its roles, and got them all in a surge. It now [keeps them all](roles-in-place.md). [A later pipeline holds the peak](where-the-time-goes.md).

## Questions for 120 machines

One machine of 32 cores carries a sixth of the peak, and its roles never part, since they share cores. So only separate machines can say:

1. Do the defaults follow 250,000 saves a second from a cold start, with TLS and a backup?
2. What binds a save's time there: the sequencer's messages, the rounds' intervals, or the slowest of many hosts?
3. How long do commits pause when machines lose power at that rate, and is anything lost?

The scripts were first tried on 18 machines. The second run asked whether the changes after the first hold the peak, and had the power cuts. All three took 472 core-hours.

## A floor, and a surge

A full role shows what it can do, and not what is offered. So counts only doubled, every 2.5 s, and the peak was five steps from a lone front.

| option | verdict |
|---|---|
| Shorter steps | Each step of the teams is a recovery, and maps of resolvers must be 2.5 s apart. Not built |
| Estimate the demand from read versions | Transactions that only read would call for logs. Not built |
| All roles, always | The old design, in which a light load paid for them all |
| **A quarter at rest, and all after 0.4 s of overload** | Chosen. It applies from about 33 storage servers with 20 pipeline nodes, and not where they share few cores |

On the machines, 6 proxies, 2 resolvers and 2 teams became 22, 7 and 10 within two seconds of a cold start, three times of three. The price is a parted front under a light load, about two round trips more, which we did not measure.
A story checks the rule on 66 simulated nodes. The main job on 100 passed 16 GB of memory before it had a result.
Full logs alone make no surge, so a bulk load still took 35 s to reach six teams.

## The first run

| it showed | change | in the second run |
|---|---|---|
| The backup fell behind, so its workers read the logs' disks, each for itself. After 170 s it lost its hold, which left a gap | Workers on a quarter of the storage servers, and none on pipeline nodes. Logs cache up to 1 GiB for 128 MiB, and had a budget of 10 GiB for 6 | 2.9 s behind, at most 12, and no gap. A log took 0.47 of a core for 0.59. Not measured singly |
| One proxy kept commits waiting for 2 to 3 s, and the other 21 for 0.15 s. A fifth of its commits conflicted. Commits follow read versions, which it probably gave most freely | A client with 64 requests at one proxy commits through another | Not known: the proxies' samples were lost |
| A ping from the sequencer's machine took 8 to 12 ms, and 2.4 from others. It passed 47,000 packets a second | From four teams up, logs get the watermark only with appends | No gain shows: see below |
| One log or another was nearly always saturated, which paced everybody | Ignore one saturated log of a team | Storage was often behind just when one log was full. **Not kept** |
| The resolvers' first ranges were cut anew after 3 to 4 s | A resolver reports its keys early when its load leaps | No gain shows. **Not kept**: see the end |

We then changed one thing at a time for ten seconds, at 150,000 saves a second. The backup was catching up during the first three, so the unchanged figure drifted from 123 ms to 90.

| | a typical second's save p50, p99 | mean commit at the proxy | ping from the sequencer |
|---|---|---|---|
| unchanged, first | 123, 222 | 93 | 11.0 |
| proofs of early reads may take 20 ms | 118, 191 | 84 | 11.9 |
| the stream's interval at 8 ms | 101, 153 | 73 | 9.7 |
| the watermark only with appends | 80, 137 | 57 | 6.3 |
| no word from the logs that they hold a payload | 72, 107 | 51 | 7.2 |
| rounds of 3 ms at proxies, and 4 at the sequencer | 96, 157 | 75 | 10.0 |
| unchanged, last | 90, 141 | 66 | 7.8 |

**A save's time follows the sequencer's network,** which a commit crosses six times. Resolving took 17 to 32 ms and appending 15 to 22, of which the sync was 2. Early reads worked: 95% were proven.
The logs' word stays, since without it a dying proxy stalls everybody. At the peak, rounds of 8 and 12 ms did not raise the rate, and 5 ms between a client's rounds halved it.

## The second run

It was worse, on other hosts, with two and a half times the data, and with the new transport and tenants' rights in the build. We cannot say which of these, or of our changes, is to blame.

- **Overload causes recoveries, and they cost the peak.** There were 31 in 15 minutes: one for the surge, six for power cuts, and **24 with no fault of our making**, most for a "broken link". Five came within 5 s of the surge.
  The first run had one such. After a recovery the rate is about half for five seconds. Roles move to other nodes, with new connections, and the resolvers' number and ranges change.
- **There is no headroom.** The best minute did 270,000, and two minutes without a recovery 249,700. A save in the backlog takes 1.4 attempts.
- **The load's start moves shards,** over a hundred at once, and storage then paced the cluster now and then for three minutes. The first run's moves ended within 20 s.
- A storage machine that was off for 12 s had lost all its shards 30 s after its return, and had none six minutes later.
- The number of resolvers fell to 3 or 4 during a dip in the rate, once in each run, and came back in 3 s.

Next, in this order: find why overload looks like a broken link; keep roles and ranges in place through a recovery; take the logs' word and the conflict ranges off the sequencer's network.

## Our mistakes

The second run's samples of 189 servers were too large for the way we copied them, and we released the machines without looking. So it has CPU from `status`, pings from 66 machines, most of them clients, and no stages or profiles.
Two cuts were aimed at a sequencer and a resolver that had just become logs. We repeated the first, so no resolver's machine has lost power.

With the resolver's early report, four of the stories of a large commit on nine machines with long queues failed. The one that we read had a log replaced as "far slower than its team". The three that we ran again pass without it.
That change adds three wake-ups a second and no traffic, so it probably only drew other schedules, and **the fault is probably still there**. We have not traced it.

## The machines and the main figures

VMs with one node each: 120 for storage (2 cores) and 80 for the pipeline (3 cores), with 50 clients and 6 sinks for the backup (4 cores). Their network is a tunnel that takes more CPU than the nodes do, and their hosts differ by up to a factor of two.
Each load began at its full rate ([the steps](../docs/benchmarks.md#on-separate-machines)). Every answer was checked, and every audit passed. Latencies are the median client's, and misses are in bold.

Each column is one run. The second had two changes to pacing and to the resolvers' ranges that protocol 11 lacked, and the first lacked its changes to the backup and to routing.

| | first run | second run | target |
|---|---|---|---|
| data; users | 20 GB; 308,000 | 50 GB; 769,000 | |
| **250,000 saves a second offered,** for | 5 minutes | 15 minutes | 10 |
| done | **235,000** | **215,000** | all |
| save p50, nearly all of it backlog | **10 s** | **60 s** | 12 pings |
| recoveries with no fault or surge | **1** | **24** | |
| the backup | **had a gap** | 3 s behind, at most 12 | |
| over 80 and 125 s without a recovery: saves; reads a second | 245,000; 3.1 million | 250,000; 2.8 million | |
| saves for each server CPU-second then | 2,590 | 2,640 | 2,060 |
| **150,000 offered,** for 95 and 100 s | all done | all done | |
| the start's backlog lasted | 12 s | 39 s | |
| save p50 and p99 in a typical second after that, ms | **123**, 222 | **124**, 227 | 12 and 10 pings |
| a ping's p50 and p99 then | 2.4, 24 | 2.2, 24 | |
| an idle ping's p50 | 2.3 | 2.2 | |
| saves for each server CPU-second | **1,970** | **1,980** | 2,060 |

At the peak a storage node takes 0.51 of a core, a log 0.47, a proxy 0.52, a resolver 0.39 and the sequencer 0.59.

**Power cuts.** During the second run's peak, machines lost power without warning: the sequencer's, a proxy's, three logs', a storage server's, and a proxy's with a storage server's. Nothing was lost.
Every client committed in every second, but after a pipeline machine the rate was about half for five seconds. Over the whole run, its start included, the median client's longest gap was **1.2 s**, and the worst's **2.7 s**.
