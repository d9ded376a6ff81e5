# How one generation hands over to the next

**As it stands:** batch numbers run on across generations. A recovery seals the logs, which answer from memory, and the tail becomes the first batches of the new logs. A team now has
four logs, of which three commit, so two must be sealed (`controller/ending.rs`, [commit-pipeline](commit-pipeline.md)). Coordinators are named by boot id, and only `init` makes a new cluster.
The last section has given way to [failure-detection.md](failure-detection.md).

## The problem

After a failure, the batches above the watermark may be on one, two or three logs. Those that are kept
need three copies before anyone sees them, and the pause must not depend on how much data there is.

## The tail opens the next generation

The starting design numbered batches from zero in each generation, and had the record say who holds
each old generation's tail. Writing down what a subscriber would have to do showed three kinds of
place to look (old logs, tail holders, new logs), and a fourth when a tail holder fails in turn.

Instead, numbers run on across generations, and the tail is appended to the new logs as their first
batches, by the same message that proxies use. (At first the controller carried it over. Since 25eb957 each
new log fetches its part from the old ones.) The old generation is cut at the watermark. A position
is then just a number, the record maps it to one set of logs, and a failure during the next recovery
is no special case. Racing controllers are told apart by a random attempt number in the generation's
id, where the first design had the ballot: one controller may make several attempts under one ballot.

## Sealing waits for no disk

FoundationDB's log finishes its pending syncs before it answers a lock. Ours answers at once from
memory, and includes batches that are not durable yet. That is safe, because the tail is synced on the
new logs before anything depends on it, and it means that the slow disk which caused a recovery does
not also delay it. For the same reason batches above the watermark stay in memory.

All generations on a node share its segment files, so opening a log is one append and one sync.

## Changing the coordinators

Each set of coordinators has its own register, and the last record chosen in one names the next set.
The first idea was to have new members start as if restarted, since a delayed "you are appointed" could
otherwise make a voter of a node that had voted and lost its disk. But restarted coordinators need *all*
members to answer, so one death just after a change would have stopped the cluster. Naming the members
by boot id solves both: the named boot cannot have forgotten anything, and any other must catch up.

A new cluster is founded by an explicit command. If nodes founded one whenever all seeds were empty,
then wiping five long-retired seeds would create a second cluster with the same id.

## Noticing failures

A node keeps one heartbeat parked at the controller, which answers it after 100 ms or as soon as the
view changes. That one mechanism spreads the view, shows a killed process at once by its closed socket,
and shows a freeze to both sides after the patience, now 400 ms. Broken links and hung disks between healthy-looking nodes
are reported by the proxy that is kept waiting.

Timeouts that accuse another process are taken in three steps, so that a pause of the accuser, which
ends only one step, accuses nobody. How the patience grows when nodes are only slow is in
[starvation.md](starvation.md).

These were reasoned choices; the pauses that they give are measured in [failover.md](failover.md).
