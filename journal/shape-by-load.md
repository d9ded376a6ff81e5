# Roles that follow the load

**As it stands:** a small cluster begins with one front and one team of logs. Proxies, resolvers and their key ranges follow the load without a recovery, in steps 2.5 s apart. Teams follow bytes, by a recovery. A large cluster's counts [no longer follow the load](roles-in-place.md).

## The problem

Counts came from the number of nodes. At 1,000 nodes that was 24 proxies, 5 resolvers and 16 teams at any load, and a save took 20 round trips. At 120 it was one resolver, where the peak needed eight.
Load added roles only on a ten-second average, by a recovery, which refused everything in flight and left a cold resolver to the retries. [The defaults collapsed](scale.md#a-fifth-attempt).

## Handing a range over

| option | verdict |
|---|---|
| Copy the history | Up to 9% of a node's memory, from the thread that is overworked. Not built |
| Send writes to both resolvers for a window, and then switch the reads | Simple, but the old resolver is relieved only after five seconds. Not built |
| Keep the old resolver for one second, and refuse older transactions | Refuses what P5 promises to serve. Not built |
| **Switch writes at once, and send an older transaction's reads by the old map too** | Chosen. Relief is immediate, and the overlap costs almost nothing, so it lasts the whole window. FoundationDB's proxies also choose resolvers by read version |
| Two resolvers for a range, the first answer counting | **Unsound.** One passes a writer. The other refuses it for reasons of its own, and records nothing. It then answers first for a stale reader of that key, which commits |

The cluster state only names the map. The sequencer switches between two rounds, once every new resolver has answered it, and returns the orders that were split by another routing. Their proxies split them again, so a change costs the commits in flight one round trip, and aborts none.
No stored format changed. A proxy's name is the revision at which it started, with its place there, so none is reused.

Two past maps are kept, so three changes within five seconds would refuse a transaction that spans them. The controller's steps are too far apart for that.

**The model** (since replaced by [that of the whole pipeline](check-first-review.md)) ran the shipped routing, splitting and checker through every history of seven events: switches, dropped maps, a recovery, and a reader and a writer or fence whose proxies may be any number of routings behind.
In each state it sends probes by every map. It finds a counterexample without each of five rules. Messages between the sequencer and resolvers are not reordered in it: the simulator does that, and a fifth of its random seeds change the front.

An operator's counts still go by a recovery, which can move the sequencer and the logs to suit them.

**A review** by somebody who did not write it found no missed conflict, stale early read or repeated commit. It added a story in which transactions read across all cuts,
some in chunks, while the map changes about once a second and proxies freeze. On 60 seeds, 15,084 commits kept one order through 1,852 switches. No mutant was run against that story.
Fences, versionstamps, silent writes, two cluster states of one generation and a change of controller were checked by reading.

## Question for separate machines

Do the defaults part the front and add a team in time when the load quadruples in a minute, with TLS and a backup, where the network fills before a thread does? On one machine they never part, since the cores are shared. And how far are the simulator's prices off there?

[The earlier results](earlier-results.md#measured-on-12-storage-machines) have the answer, from 35 machines in six minutes. The roles followed, with no error, and no recovery but those for teams. What was wrong:

- **The front parts late.** Its tunnel was full from 13,000 saves a second, and it parted at 17,600. From cold it took seven seconds. A second after it parted, commits paused for 0.6 s, for no cause that we found.
- **Two proxies stayed at 40,000 a second for 25 s,** just under both thresholds. So a proxy is now added at 45 MB/s, not 65. That has not run on separate machines.
- Clients took four seconds to spread over the new proxies. A bulk load brings a team and its pause takes it away, each by a recovery.

| cores at 25,000 saves a second, with four proxies | storage | log | proxy | sequencer and resolver | save p50, ms |
|---|---|---|---|---|---|
| measured, with TLS and a backup | 0.41 | 0.50 | 0.44 | 0.49 | 26.6 |
| modelled, with neither | 0.42 | 0.39 | 0.41 | 0.59 | 13.9 |

Ranges are cut by their number, not their cost. A story whose long keys all lay on one side left one resolver full and the other idle, and nothing moved. That is still so.

## What binds beyond that

The capacity page has three modelled sizes. Storage, logs and proxies cost the same for each node at all three, and a resolver a third more as proxies double.

**The sequencer's messages bind, not its bytes.** At 200,000 saves a second, sends, receives, polls and wake-ups take 0.67 of its core, and bytes 0.14. It stays near 0.8 only because rounds lengthen with the counts, so the median goes from 10.5 ms to 12.6 and 17.3: about 50 at a million, in a straight line.

| tried at 100,000 a second | save p50, ms | the sequencer's core |
|---|---|---|
| rounds that do not lengthen with the counts | 12.9 | 1.00 |
| rounds that do | 12.9 | 1.00 |
| and its load lengthens them at once, not after seconds: **kept** | 12.6 | 0.84 |
| and its sockets at a quarter of their price, as with threads | 12.0 | 0.68 |

We had planned to delete that lengthening. It gained nothing, and a full sequencer has no room for a burst, so it stays. The counts are now small unless the load is large.

**Check first, order second is not the next step.** It removes the 0.14, the logs' notices and the resolvers' messages, but leaves eight messages for each team in every round, and adds one for each proxy and resolver.
Bytes alone would take 0.7 at a million, so it is needed there, but after fewer and larger roles: logs and proxies that each carry several times as much, and rounds that leave out teams with nothing to write.
One front with only its sockets made cheap did 39,000 of 50,000, since its resolver and proxy still share a thread. Neither is built.
