# Bugs that the simulator and the fault runs found

Each entry gives the symptom, the cause and the fix. A seed replays a bug only at the commit named.

## `init` reported success for a cluster that a power cut could still erase

Seed 2616 at bd3afb2. Two seeds were destroyed and the third lost power 24 ms after founding; it came
back knowing no cluster. A node answered `Learn` before it had written the record. It now answers after.

## After a change of coordinators, the new controller's views were ignored

Seeds 987 and 4742 at bd3afb2 and 6aac3dc. Views of one revision are ordered by their controller's
ballot, but ballots start again with each set of coordinators. The outgoing controller (round 4)
published the last view, so those of its successor (round 1) lost to it until the record next changed:
no distributor was named, and `configure` kept calling the old controller. The outgoing view now
carries the lowest edition.

## Repair waited for the dead once for every shard

Seed 5080 at 851973e: after two machines were destroyed, some shards still had one copy a minute later.
A destination picked its source at random among a shard's owners, and each time it picked a machine
that had lost power it waited out a connect timeout, so it copied about one shard a second however
small they were. It now asks last the sources that have lately been silent.

## A cured storage error kept a new cluster from forming

Seed 5259 at 851973e. Storage found its engine corrupt, wiped it and waited for the first generation,
but still reported the error, so the controller would not make the node a log. The error is now
forgotten as soon as the engine opens.
## Two sets of coordinators could both choose the next record

Found while writing the model check, which reproduces it in 12 steps (`RenumbersUnfinished`). A new
controller finished its predecessor's proposal under the next revision. If that proposal named new
coordinators and had in fact been chosen, the old register and the new one each chose a record of that
revision, and the old one's could undo a recovery. It is now proposed again unchanged (bd3afb2).

## Three or four coordinators never recovered from losing two machines

Seeds 0, 28 and 36 at 90eb2d0. The data had survived, but no majority was left, and declaring the
machines lost did not help. All the survivors now count as a quorum for one purpose, to appoint new
coordinators. For that to be safe, a record that two of three have accepted waits for the third.

## Three coordinators lost acknowledged commits

Found by the simulator once it kept transactions in flight around faults. Five machines, of which the
cluster file named three. One of those was cut off, so the first generation was chosen by the other two
after they had waited for it in vain. Those two then came back with empty disks, all three agreed that
the cluster was new, and it started again from nothing, though a third log still had every commit.
A quorum is now never fewer than three, and a set of three grows as soon as it can. The price is that
a cluster of only three machines needs `declare-lost` before it replaces a dead one.

## A hung disk stopped a cluster that had machines to spare

Found by the simulator's lasting faults. With as many log teams configured as the nodes could fill,
every attempt to recover had to include the node whose disk hung, and failed. Teams beyond the first now
leave out nodes that have lately been at fault, and a log reports a write that has hung for 15 s as a
disk error, so that it is not tried again when the blame wears off.

## A client followed three nodes that were all cut off

Found by the simulator's lasting faults: two machines could hear no other node, the rest recovered
without them, and one client never learned of it. A client follows the view from three nodes and prefers
coordinators, which are on different machines, but it kept for good any stand-in that it had taken
during earlier trouble. Stand-ins now make way after five seconds.

## A wiped seed could not find its cluster, and nor could the tools

Seed 13256 at 58e8354. All of a cluster file's seeds but one had been removed, and that one came back
with an empty disk. It knew nobody, so `status` and `configure` found no cluster. The controller now
tells the seeds the record every two seconds.
