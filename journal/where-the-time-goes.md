# Where the time goes at full size

**As it stands:** [the peak of 250,000 saves a second is held](#the-peak-for-ten-minutes) for ten minutes, at 102 ms against the skeleton's 66 and a limit of 15. **The backup does not keep up with it,** because of its slowest workers.
The machines have a third of their time to spare, and most of the rest is their network's tunnel. eca5f8b1 held 150,000, on machines with a core less.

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

The run had 256 VMs, as above, and 8f0679e0 in the `dist` profile, with default settings, TLS, a backup and 120 GB of data. A temporary patch could set the intervals, and did so only in the rows that say so. The pipeline was 24 proxies, 12 resolvers, 8 teams and the order team.
Our own time limit killed two of the 50 clients while they loaded, so each step offered 96% of its aim. The other 48 found every answer right, and passed their audits. Each step ran once, and eca5f8b1 did not run beside it.

**These hosts were far noisier than any before.** They withheld 9 to 21% of the cores, and up to 62% of single machines. The skeleton did only 235,000 to 244,000 of the peak on them, at **117 to 177 ms** with a p99 of 250 to 855. At half size, an hour earlier, it took 35 ms. So this run cannot be compared with the one above, and **shows no gain in rate.**

| offered | seconds | intervals, ms | done | save p50; p99, ms | attempts |
|---|---|---|---|---|---|
| 168,000, just after the load | 15 | | 61,000 | 7,688; 12,648 | 3.6 |
| 240,000 | 30 | | **161,000** | 4,968; 11,370 | 1.6 |
| **144,000** | 14 | | 142,000 | **105; 261** | 1.0 |
| 182,000 | 14 | | 147,000 | 681; 5,927 | 1.8 |
| 182,000 | 14 | streams 16 | 149,000 | 1,196; 4,985 | 1.8 |
| 240,000 | 14 | streams 16 | 145,000 | 2,410; 8,065 | 2.1 |
| 240,000 | 14 | streams 24, rounds 3.4, proofs 8 | 143,000 | 2,128; 9,331 | 2.2 |

At 144,000, the limit is 17 ms: 5.5 round trips at an idle ping of 2.7 ms, and a sync.

| a save, ms | half of the clients | 90% | the last | the slowest 1% of the median client |
|---|---|---|---|---|
| read version | 22 | 35 | 78 | 104 |
| reads | 25 | 31 | 36 | 97 |
| commit | 56 | 71 | 108 | 77 |
| **a typical save** | **105** | 146 | 254 | |
| the slowest 1% begin at | 261 | 349 | 610 | |
| loading the data, s | 249 | 264 | over 300 | |

At a proxy a read version took 8 ms, and a commit 47. Of that, **21 went on three logs' word,** of which the sync is 2.5, then 4 on verdicts and the round, and 14 on the order team.

| share of the machine | computing | sending: kernel and tunnel | withheld | idle | disk busy | event loop: median; busiest | packets a second | MB/s in; out |
|---|---|---|---|---|---|---|---|---|
| the sequencer | 8% | 38% | 13% | 41% | 0% | 37% | 30,000 | 2.3; 5.8 |
| 4 order logs | 5% | 40% | 17% | 38% | 12% | 29%; 32% | 21,000 | 1.7; 2.2 |
| 24 proxies | 10% | 43% | 9% | 38% | 0% | 46%; 56% | 20,000 | 25; 82 |
| 12 resolvers | 12% | 30% | 16% | 42% | 0% | 48%; 61% | 9,000 | 12; 1.4 |
| **32 logs** | 15% | 39% | 14% | 33% | 19% | **56%; 63%,** and 25% more waiting for a core | 12,000 | 57; 61 |
| 120 storage | 14% | 40% | 14% | 31% | 6% | 35%; 45% | 7,500 | 18; 13 |
| 48 clients | 25% | 31% | 13% | 31% | 0% | | 18,000 | 23; 15 |

**Why the last were last.** The three slowest clients' hosts withheld 43 to 46% of their cores, against a median of 9. One order log's withheld 45%.

**What stands in the way,** worst first:

1. **A log's thread is nearly full at 57 MB/s.** At half size, with no backup, it took 98 MB/s in the same time. So its work for each save grows with its subscribers, of which it has about 30 storage servers and 10 or more backup workers. Streams four times as long saved packets, and none of that thread's time. A profile has copying first, then comparing keys and the subscribers' loop. Payloads' syncs wait behind all that.
2. **Admission holds the load at about 150,000,** with a third of every role's machines idle. Read versions waited 200 to 500 ms, and `status` named a saturated log in most looks that named anything. While it does, early reads stop, and a save takes two attempts. We infer the rule from that, and have not traced it.
3. **Two stragglers of the load had the resolvers' ranges cut for their keys.** The first step then took five cuts and 15 s to undo that, with gaps of up to 1.7 s. Later steps had three cuts in all.
4. **Machines were blamed with no fault of ours:** two recoveries for logs that "lose packets", and one resolver dismissed as down, all during the load. No step had a recovery.
5. The sequencer carries 57 bytes a save, mostly the filing of each batch by itself.

The backup stayed within 9.2 s, and no shard moved in any step.

## The peak, at first

Two more runs had 256 VMs, with a core more for each node: 4 for the pipeline and 3 for storage. So they cannot say how much of the gain is the code's. The builds had fat LTO, in four units of code.
The first had [one admission rule](one-admission-rule.md), [the changes after the run at half size](order-team.md#at-half-size-again-with-a-backup), and a temporary patch that set intervals where a row says so. Every answer was right, and the data was not audited. [Its figures](where-the-time-goes/peak-first.txt) are kept.

| 250,000 offered | seconds | backup | done | save p50; p99, ms |
|---|---|---|---|---|
| after a pause | 22 | yes | 239,000 | 1,464; 3,658 |
| streams of 12 ms | 9 | far behind | all | 116; 257 |
| after a pause | 11 | no | all | 778; 2,474 |
| rounds of 3 ms, streams of 10 | 7 | no | all | 59; 143 |
| early reads 35 ms back, and other intervals | 7 | no | all | 52; 133 |
| after half that load | 18 | just begun | all | 57; 151 |

So the pipeline had the rate, and did 300,000 to 400,000 a second while it worked off a backlog. Two things stood in the way, and we gave the machines back to fix them.

**A load that began had the resolvers' ranges cut for one resolver's keys.** After a pause, the sample of keys had faded, and the first report to come was all of it. The rate halved for four seconds, and four cuts followed.
We had blamed stragglers for this twice, and had first only raised the load at which a cut is made. The controller now waits three seconds after such a surge, unless all other resolvers are idle.

**A backup that was eight seconds behind never caught up.** That was all that a log's cache held: 6% of the node's memory, beside storage's shares, which were idle. Beyond it, each of a log's 16 workers had every batch read, checked, assembled and scanned for itself.
Logs' threads were full, and the backup copied 0.35 s in a second. Even within the cache, a worker that was behind the others had no index, and cost the log a scan of everything.

| option | |
|---|---|
| When behind, give each worker other rounds in place of other keys | Each batch would be read once. But every part of a restore would then read all of those files. Not built |
| **Borrow the idle share of the engine's cache,** for more batches, for their indexes, and for what has been read back | Chosen. The cache holds about 28 s. Loading the data at full speed had left the backup 90 s behind, and then left it under 3 s behind in the looks that we took. Their gains were not measured apart |

## The peak, for ten minutes

The build was 2d6a3a98 with the changes from 63c8a78a to c41d47cf, and no patch. It had default settings, TLS, a backup and 120 GB of data. The pipeline was 24 proxies, 12 resolvers, 8 teams and the order team.
Each step ran once. Every answer was right, and **all 50 audits passed** after the last. [Every step's figures](where-the-time-goes/peak-held.txt) are kept.
These hosts were slower than the first run's, and some lacked AVX-512. **The skeleton took 63, 66 and 109 ms** on them, with a p99 of 164, 207 and 260.

| offered | seconds | done | save p50; p99, ms | recoveries |
|---|---|---|---|---|
| **250,000,** after 100 idle seconds | 600 | **249,841** | **102; 263** | none |
| 175,000, with seven faults | 85 | all | 61; 455 | 4 |
| 500,000 | 60 | 295,000 | a backlog | **2** |

At the peak the limit is **15 ms**: 5.5 round trips at an idle ping of 2.2 ms, and a sync. The median is 1.54 times the skeleton's, and p99 1.27 times. The first second did 181,000, and p99 was 290 to 410 ms for the first seven.

| a save, ms | half of the clients | 90% | the last | the slowest 1% of the median client |
|---|---|---|---|---|
| read version | 23 | 27 | 314 | 61 |
| reads | 16 | 21 | 63 | 78 |
| commit | 60 | 64 | 305 | 123 |
| **a typical save** | **102** | 114 | 2,902 | |
| the slowest 1% begin at | 263 | 1,195 | 15,458 | |
| loading the data, s | 213 | 221 | 231 | |

At a proxy a read version took 4.7 ms, and a commit 47. Of that, 22 went on three logs' word, 5 more on verdicts and the round, 3 on the sequencer's round, and 12 on the order team.

| share of the machine | computing | sending: kernel and tunnel | withheld | idle | disk busy | event loop: median; busiest | packets a second | MB/s in; out |
|---|---|---|---|---|---|---|---|---|
| the sequencer | 8% | 36% | 4% | 52% | 0% | 52% | 32,000 | 3.9; 6.1 |
| 4 order logs | 4% | 34% | 5% | 56% | 9% | 31%; 31% | 21,000 | 1.6; 2.2 |
| 24 proxies | 10% | 41% | 4% | 45% | 0% | 64%; 67% | 20,000 | 44; 148 |
| 12 resolvers | 14% | 25% | 4% | 56% | 0% | 55%; 60% | 8,400 | 24; 1.2 |
| **32 logs** | 19% | 44% | 3% | 33% | 26% | **66%; 80%,** and 19% more waiting for a core | 16,000 | 103; 100 |
| 120 storage | 17% | 40% | 4% | 40% | 11% | 50%; 60% | 11,000 | 29; 21 |
| 50 clients | 32% | 38% | 6% | 25% | 0% | | 22,000 | 37; 25 |

The sequencer's machine carried 39.5 bytes a save, the controller's traffic included. A save took 596 µs of the nodes' CPU. On the first run's hosts that was 490, and 420 at half size on others, so work for each save may still grow with the cluster.

**Why the last were last.** The slowest client's host withheld 43% of its cores, and the next one's 25%, against a median of 4.

**What stands in the way,** worst first:

1. **The backup fell up to 145 s behind,** for an aim of 10. Its workers together did up to 1,300 MB/s, of the 720 needed, but a round ends with the slowest. At first one sink's host withheld 60% of its cores, as did some workers' hosts.
   Workers that are apart then share nothing at the logs, which is why those are so busy, and saves slow. A part that is late now goes on at another node. **That has run only in the simulator.**
2. **Twice the peak got two machines blamed,** for losing packets and for a broken link, and one proxy dismissed. Single seconds did as few as 116,000, and the last dozen 310,000 to 345,000.
3. Reads still wait at storage, for 13 ms on average, although early ones are made further back.

| fault, at 70% | what followed | the worst second: thousands of saves, of 175; p99, ms |
|---|---|---|
| A log killed | A recovery of 92 ms | 171; 403 |
| A proxy frozen for 5 s | Dismissed | 172; 178 |
| A resolver killed | Dismissed | 174; 158 |
| A storage node frozen for 5 s, and another killed | | 173; 134 |
| The sequencer killed, with the controller | A recovery of 248 ms, and one of 65 that placed roles better. The median client's longest gap was 444 ms | **87**; 1,420. p99 was back in the fifth second |
| A proxy and a log killed at once | A recovery of 70 ms | 166; 425 |

Those were kills of processes. Power was not cut.
