# One small team for the order, and each payload written once

**As it stands:** with three teams of logs or more, logs sync a payload when it comes, and the sequencer sends each round's decisions to four *order logs* alone. Proxies learn of commits, and get read versions, from those. Each team files its decisions later, as references to the payloads on its disk.

## The problem

After [checks on arrival](check-first.md), the sequencer's bytes no longer followed the load. But it still had a message for every log in every round, and answered every proxy twice. On 30 VMs it spent half its time on 20,000 packets a second.
In [the skeleton](pipeline-experiments/README.md) at full size, that pattern gave it 33,000 to 46,000 packets a second, and a save 87 to 159 ms. With an order team those were 14,000, and 65 to 84 ms.

## Where the order team is

| option | why not |
|---|---|
| The first team of logs, with empty batches | No new state, but every storage server subscribes to it: about 13,000 more packets a second on each order log (counted), which has the most already |
| A set of logs of its own in the cluster state | Relocation, lost machines, margins, exclusion and slow logs would each need to learn of it |
| **The last of the generation's teams, with no stripe of batches** | Chosen. All of those treat it as a team. Only striping, subscriptions and searches leave it out, and it is dropped when the generation retires |

A generation without one is the case in which filing is what commits: the same `Append`, at once, and both marks are equal. So a lone front keeps its single sync, and a standby, whose sequencer has the batches anyway, needs no second path.

## Writing a payload once

The plan synced a payload to a spool, and wrote it again in its batch. That doubles the logs' writes, of 12 kB for each save.

| option | why not |
|---|---|
| A decision refers to payloads anywhere | A segment could be trimmed only with those after it. Its index would list payloads, and a restart would have to work out which are still wanted |
| A batch's place is the stretch from its first payload to its decision | No new index. But at 100 MB/s that stretch is about 2 MB for a batch of 300 kB, so a reader that catches up reads several times too much |
| **A decision refers only to its own segment, and a new segment takes along what is still undecided** | Chosen |

One rule covers the first write and the later ones: each write takes whatever is needed and not in the segment yet. The order logs' cuts go by the same rule. A restart then finds everything in the last segment, or the last two after a torn write, and reads them only if a recovery asks.
The price is what is in flight when a segment fills, which is written twice: about 2 MB of 32 at the peak (counted). A read from disk also checks the payloads of later batches that lie in its stretch.

## How decisions reach their teams

| option | why not |
|---|---|
| Proxies pass them to a home team with their payloads, as planned | No packet of its own, but progress would rest on idle and frozen proxies |
| The sequencer sends them at once, unanswered | 32 packets a round and their acknowledgements, which is half of what the order team was to save it |
| **Each order log passes them to one member of each team** | Chosen: eight packets a round each. It may be lost, since the sequencer's `Append` follows within 50 ms |

The watermark travels with the payloads, which is a hop sooner than by the sequencer's next cut.

## Smaller choices

- **The sequencer answers an order at once,** with its place. The order logs then send proxies only a batch's id, the same for all, and errors still come by the request. Its reply takes the place of a bare acknowledgement.
- **No further rows of batches** where payloads have different holders. The odd one waits a round. Rows would cost every storage server more empty batches, to spare a few percent of payloads 3 ms (estimated).
- **A read version goes by each log's last cut,** and not by its last without a gap. Two logs may each have skipped another cut, and the median of the gapless marks then misses a commit that storage has seen.
- **A log keeps a payload until the filed mark passes** the watermark at which its proxy called it settled. A proxy that has failed calls nothing settled. Each payload has a deadline of two windows, which its orders carry too, so a dead proxy's payloads are freed without a word.
- **`GetWatermark` waits for filing.** So its callers, such as the search for a commit in doubt, need not know of the order team.

## Limits

A forced recovery that has lost the order team ends at what the other logs hold. `salvage` shows a dropped commit only if its decision had reached its team's disk.

## At half size

The question: with each machine loaded as at the peak, where does a save's time go now, which role fills first, and how long should rounds and streams be? The central nodes' packets follow the rounds and not the saves, so half the machines can answer that. One host cannot, since it has no network.

The run had 130 VMs: 42 for the pipeline with 3 cores, 60 for storage with 2, 25 clients and 3 sinks. It had 2ceea792 in the `dist` profile, TLS, and 60 GB of data, three times storage's memory. The pipeline was 12 proxies, 6 resolvers, 4 teams and the order team.
Half the peak is 125,000 saves a second. A temporary patch set the intervals between steps, and each step ran once. Every answer was right, and all audits passed. The limit is 14 ms, and **the skeleton took 33 to 37 ms** on the same VMs, with a p99 of 61 to 88.

| offered | backup | intervals, ms | done | save p50; p99, ms | what held it |
|---|---|---|---|---|---|
| 87,500 | yes | default | all | 48; 418 | |
| 112,500 | yes | default | 92,000 | 749; 6,762 | The backup fell 14 s behind, and its workers had the logs read their disks |
| 125,000 | no | streams 6 | all | 91; 272 | |
| 125,000 | no | streams 6, rounds 2 and never early | all | **79; 195** | |
| 125,000 | no | six others, and the default among them | 51,000 to 71,000 | about 3,000 | The resolvers' ranges, below |

In the best step a read version took 4.9 ms at a proxy, and a commit 27, of which the order team had 5.2. The sequencer carried 50 bytes a save in 28,000 packets a second, an order log 21,000 packets, and a proxy 25,000.
Storage's machines were 23% idle, the clients' 29% and the proxies' 33%. A log wrote 111 MB/s for 98 that it received, with the padding of each write to a block.

**The resolvers' ranges were cut anew every 2.5 s.** The controller forgets all loads at a change. It looked again as soon as the first resolver's was known, and compared that one's work with a total that lacked the others. Each cut went by one second's reports.
After any stall those are mostly of a few clients, so the cut overloaded one resolver, which stalled every proxy's payloads. That fed itself, and hid what the other intervals would have shown. The controller now keeps a fading sample of the work by key, and cuts only if that is lopsided and another cut would be better.

**The backup began each step with one worker,** which had to copy two seconds of commits before it could have more. That took over ten, by when the logs' cache of 1 GB had lost those batches, and each of thirty workers had them read again. A round is now begun again as soon as a part is outgrown, and the cache may take 4 GB of its share.

**Rounds** at full size would have doubled under load, to 7 ms, and now grow to 5. With an order team, a turn no longer begins one early. **Streams** to 50 servers or more lengthen with the load, which took a log from 16,000 packets a second to 12,000.

At 70%, with no backup, there were six faults in 75 s. No second had under 80,000 of the 87,500 saves, and the longest gap in commits was 116 ms.

| fault | what followed | the worst second's p99, ms, against about 100 |
|---|---|---|
| A log killed | A recovery of 76 ms | 251 |
| An order log killed | A recovery of 59 ms | 218 |
| A proxy frozen for 5 s | Dismissed after a second | within the noise |
| A resolver killed | Dismissed at once. The ranges were then cut twice, as above | 380 |
| The sequencer killed | A recovery of 47 ms | 264 |
| A storage node frozen for 5 s | | within the noise |

## At half size again, with a backup

The question: on machines of 4 and 3 cores, does half the peak hold with a backup, what does each role's thread spend its time on, and which waits make a save twice as long as the skeleton's?
One host has no tunnel, no withheld cores and no such fan-out, so its profiles have misled us.

The run had the same 130 VMs with a core more for each node, 39cbf9ce with fat LTO, TLS, a backup, and 30 GB of data. Each step ran once, for 8 to 12 s. Every answer was right, and the data was not audited.
Hosts withheld 7 to 13% of the cores. **The skeleton took 31 to 33 ms,** with a p99 of 66 to 90. A temporary patch could switch admission off, call for socket threads sooner, and set intervals.

| offered | changes | done | save p50; p99, ms |
|---|---|---|---|
| 62,500 | | all | 36; 96 |
| **125,000** | | all | **53; 137** |
| 125,000 | no admission | all | 44; 93 |
| 125,000 | and socket threads on all nodes | all | 48; 107 |
| 125,000 | on the pipeline's, with four other sets of intervals | all | 45 to 47; 93 to 123 |
| 150,000 | | all | 63; 148 |
| 175,000 | no admission, socket threads from 75% | 171,000 | 93; 199 |
| 175,000 | and rounds of 4 ms, streams of 10 | 171,000 | 79; 170 |
| 200,000 | the same | 183,000 | 342; 1,136. The clients' machines were full |

So half the machines hold half the peak with a backup, which stayed within 4.3 s, and have two fifths more to give. The intervals matter less than the hosts' noise.

- **Nearly every early read waited at storage,** for 6 to 11 ms. Its version was the newest that the client knew, which reaches storage a round and a stream later. A busy client now reads at a version that is three times those older.
  A program that reads what it has just written would lose all its proofs so. A client therefore goes back to the newest version for 2 s when most of them fail.
- **Credit for early reads was half used up by those in flight.** It is doubled.
- **A log's thread is not mostly the filter's,** as we had guessed. Of its 51% of a core, the kernel has 17, the filter about 8, copying 4, TLS 2.4 and assembly 2. Socket threads took it from 59% to 33%, and a proxy's from 56% to 25%.
  So with an order team, every node of the pipeline now calls for them from 80%. One pass that divides a batch among all subscribers was designed, and not built: it would gain 7% of a core.
- **A proxy sent to every team in turn,** however slow. It now passes over one that owes it answers. In the simulator, with one team of two 30 ms late, 27 commits of 500 were slow in place of 242.
- **The sequencer's host withheld 62% of its cores** for one step. The order team then took 21 ms in place of 5, and no rate was lost. Nothing moves a sequencer for that.
- The sequencer carried 40 to 50 bytes a save at half the peak, and 26 at 175,000, since its messages follow the rounds.
- One recovery during the load blamed a node for losing packets.

## At full size again

The question: on machines of 4 and 3 cores, with the changes above and one admission rule, does the peak hold for ten minutes, through faults, and with twice as much offered?
Half the size has half the subscribers for each log, and half the proxies for the order team, and it was those that filled last time. [The table](where-the-time-goes.md#the-peak-at-first) has the answer.
