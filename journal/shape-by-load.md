# Roles that follow the load

**As it stands:** a cluster of any size begins with one front and one team of logs. Proxies, resolvers and their key ranges follow the load without a recovery, in steps 2.5 s apart. Teams follow bytes, by a recovery. It has not run on 120 machines.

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

**The model** (`crates/models/src/handover.rs`) runs the shipped routing, splitting and checker through every history of seven events: switches, dropped maps, a recovery, and a reader and a writer or fence whose proxies may be any number of routings behind.
In each state it sends probes by every map. It finds a counterexample without each of five rules. Messages between the sequencer and resolvers are not reordered in it: the simulator does that, and a fifth of its random seeds change the front.

An operator's counts still go by a recovery, which can move the sequencer and the logs to suit them.

## Question for separate machines

Do the defaults part the front and add a team in time when the load quadruples in a minute, with TLS and a backup, where the network fills before a thread does? On one machine they never part, since the cores are shared. And how far are the simulator's prices off there?
