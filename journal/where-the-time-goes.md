# Where the time goes at full size

**As it stands:** eca5f8b1 holds 150,000 saves a second of the peak's 250,000, at 111 ms a save against a limit of 13. Its machines mostly wait for each other, above all for the sequencer's network and the slowest resolver.
So the roles must coordinate differently, and tuning will not do. [A skeleton](pipeline-experiments/README.md) shows which pattern does better.
[`scripts/machines`](../docs/benchmarks.md#on-separate-machines) makes these tables.

## eca5f8b1

It was built in the `dist` profile, and had default settings, TLS and a backup. There were 120 storage VMs (2 cores, `--memory 1GiB`), 80 for the pipeline (3 cores), and 50 clients and 6 sinks (4 cores).
The data was 120 GB, so each storage node had three times its memory. Each rate ran once, for 20 s. Every answer was checked, and all 50 audits passed.
The VMs' network is a tunnel that takes their own cores, and their hosts withhold CPU unevenly. [Every step's figures](where-the-time-goes/eca5f8b1.txt) are kept.

| saves a second, offered | done | save p50; p99, ms | recoveries | step |
|---|---|---|---|---|
| 10,000 | all | 27; 75 | | 0 |
| 50,000 | all | 79; 2,140 | 1 | 1 |
| 100,000 | all | 77; 1,717 | | 2 |
| **150,000** | all | **111; 291** | | 3 |
| 200,000 | 149,000 | 1,608; 8,798 | 1 | 4 |
| **250,000** | **147,000** | 5,890; 12,214 | 1 | 5 |
| 250,000, with 22 proxies, 7 resolvers and 10 teams set by hand | 186,000 | 4,575; 7,414 | | 12 |

### At 150,000, the most that it held

**The limit.** A save needs five and a half round trips and a sync, which is **13 ms** at an idle ping of 2.1 ms. Under load the tunnels queue, so that is out of reach on these VMs.
On others like them, the skeleton took **56 to 90 ms** at this rate with the best pattern that we know, and 65 to 84 at 250,000. With eca5f8b1's pattern it took 136 to 375.

| ms | half of the clients | 90% | the last | the slowest 1% of the median client |
|---|---|---|---|---|
| read version | 19 | 38 | 109 | 28 |
| reads | 16 | 23 | 33 | 48 |
| commit | 74 | 104 | 168 | 236 |
| **a typical save** | **111** | **175** | **357** | |
| the slowest 1% begin at | 291 | 470 | 1,327 | |
| loading the data, s | 194 | 213 | 227 | |

Within a commit, the means are 9 ms for a round, **32 for the resolvers**, 15 for the logs, of which the sync is 2, and 7 for earlier batches.

| share of the machine | computing | sending: kernel and tunnel | withheld | idle | disk busy | packets a second | MB/s in; out |
|---|---|---|---|---|---|---|---|
| **the sequencer** | 10% | **56%** | 6% | 28% | 1% | **46,000** | **118; 118** |
| 22 proxies | 10% | 42% | 8% | 40% | 1% | 20,000 | 31; 98 |
| 7 resolvers | 10% | 26% | 11% | 53% | 1% | 10,000 | 26; 1 |
| 24 logs | 12% | 37% | 6% | 44% | 9% | 14,000 | 82; 82 |
| 120 storage | 16% | 43% | 8% | 34% | 6% | 12,000 | 19; 14 |

**The machines mostly wait for each other.** No event loop ran for over 55% of the time. A tunnel is full at about half of such a machine, and the sequencer's is: it relays **790 bytes of every save**.

**Why the last were last.** They were on slower machines. The hosts of the six slowest clients withheld 0.9 to 2 cores of four, and those of the rest a median of 0.16.
One resolver's host withheld half of its cores, while 26 pipeline nodes were spare. Every batch waits for that resolver.

### What else the run showed

- **There were 24 recoveries in 25 minutes, for two faults.** Fifteen only rearranged roles. Seven blamed a machine to which nothing had been done, and two of those called a running node "down or restarted". A recovery for one machine moved 22 to 44 roles.
- **A quiet cluster gives up its roles.** When 100,000 saves a second then began, their median was 200 to 700 ms for 2 to 14 s.
- **A killed sequencer,** at 100,000 a second, left a gap of 0.5 s, and p99 was back in about three. A resolver was frozen in a step that was already behind. That step's median was 1.8 s, a save took 2.4 attempts, and the slowest 26 s.
- **Overload wastes work.** With 250,000 offered, a save took 1.65 attempts, and less was done than with 150,000.
- **The distributor copied 285 GB,** four fifths of all copies, after the load had ended. No storage node had failed or joined.
- **One storage node was saturated in most later steps,** with 30,000 to 48,000 reads a second, although most of its data had been moved away. [It was probably the notices of restores](fewer-messages.md#the-storage-node-that-was-saturated).
- **The backup could restore nothing** after ten minutes, since its first snapshot is paced for hours. `backup stop` waited for it, for over ten minutes.

## With the order team

The question: does the peak hold at full size now, with a backup, and if not, what fills first? [Half the size](order-team.md#at-half-size) cannot say what twice the proxies cost the order team, or twice the subscribers a log.
