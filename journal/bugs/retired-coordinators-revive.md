# retired-coordinators-revive

**As it stands:** fixed, by a weaker promise. A start that must count on a coordinator with an empty disk waits for `ledgerline confirm-start`. If that word is wrong, retired coordinators still join successors that are in reach, and a run that they have revived stops when it meets the later one.

**How it showed.** An independent test on real processes let m1 and m2 die, and excluded and erased m3 and m4. The cluster went on with m5 to m9. After a power cut, m1 to m5 booted first, and m5 had an old disk. They served a value from before a confirmed write, and took commits. The two clusters then ran side by side for good, in touch, and both "Healthy".

**Cause.** Catching up from all counts on one of the three disks that chose the next coordinators. Two of those may be erased by the book. And a cluster state that had diverged was dropped in silence, whoever had told it.

## The evidence that exists

| where | what is done with it |
|---|---|
| Seeds and former role holders that know the later cluster state | A node asks them after a second without a controller, and the later controller tells the seeds every two. The revival took half a second. So a coordinator now waits until 2.5 s after its start before it catches up from all with a blank member among them |
| The later cluster, once it boots | Its cluster state shows that it replaced the generation from which the revived run began, *within the run that both share*. Only running logs can do that, so no copy of the folders can. At most one of two sides has this proof: `ClusterState::is_overtaken_by` |
| One or two folders with that proof | Nothing: they may be strays beside folders that were put back on purpose. Three of the later coordinators must answer at their addresses |
| A client that knows the later state | It refuses a run that has diverged from it, as before. A client's word stops no node |
| The higher epoch or revision | Nothing: a copy can raise both |

**Fix.** The wait, and `node/revival.rs`. A node with the proof closes its connections, refuses all work, tells the rest of its run, and says why in `status`. It erases nothing. It does not exit, since the retired nodes may be all the seeds: it leads new clients to the later coordinators. Our first version also refused `Inspect` and `Seal`. The later cluster then never came back from its own power cut, since it needs m5 to say that it has nothing.

One of the stories then failed on three seeds of ten, for another reason. A new client believed a view without a controller if that was of the founding's first run. From a stray folder at a seed, such a view
made the client refuse the cluster for good. Now only a node that has heard a controller gives a client its first view (`client/src/cluster/views.rs`).

## What cannot be known

Take a second history. It is the same until the moment when m5's old disk was last written, and m5 loses power then. m1 and m2 stop when they did in the first, but by a power cut of all, in which m3 and m4 lose their disks. There never is an m6. Now m1 to m5 boot.

In both histories they have the same disks and the same cluster file, and hear only from each other. So they act alike. In the second, two disks were lost, and the cluster has promised to serve. Hence it serves in the first, until a message comes from m6 to m9, and no wait is long enough for that. More seeds would not help: a silent seed may be a machine that is gone, or not yet there. Only a weaker promise would, by which a power cut with one empty disk needs an operator.

## The operator's word

We took that promise, since a wait can be ended and a lost commit cannot be had back. A coordinator that has no majority of voters to catch up from counts on a blank member only after `confirm-start` (`Coordinator::confirm_start`).
One blank member is enough for that: with two old disks, it makes the three that chose the successors. A folder of another run needs no word, since no retirement explains it, and it counts among the two bad disks.

The word is kept in memory, for one epoch, and only by a member that has yet to catch up. So it cannot be given ahead of time, and if all restart before they have gone on, `status` asks again.

**Not taken.** `declare-lost` of the blank machine needs no new command. But it also gives up that machine's vote, log and copies, while it runs.

## Three smaller gaps, now closed

- **The stop was not stored,** so the stopped nodes served again after a power cut of their own. A node now keeps the later cluster state in the files `overtaken.0` and `overtaken.1`, and starts stopped.
  They count only against the run that the node is in. An operator who wants that run's commits deletes them.
- **The two sides never met** if no revived node was among the later controller's seeds or missing nodes. Each coordinator now asks the last 32 coordinators and logs that it remembers, one every two seconds, and tells any that is revived.
  It asks first, since an erased machine that is told a cluster state may join, although it is meant for another cluster.
- **Both sides began a run from one generation,** because the later cluster's very next recovery also followed a power cut. Each run records the batch after which it began. Logs have at most 8,192 batches that are not confirmed,
  so a side that began further back than that has dropped confirmed ones, and stops. That is about half an hour of an idle cluster.

## What the two sides cannot tell when they meet

**Two runs from the same end.** Say that m1 and m2 died in the power cut itself, and that m5's old disk is from that moment. In a second history, m3 to m5 are copied then, and the copies are started on another network, where they do all that the later cluster did.
The original boots with the disks of m3 and m4 lost. Then the copy's new machines come within reach. Every node has the same bytes in both histories. In the first the founders must stop, and in the second they are the cluster and must not.
To stop both would let any such copy stop the cluster. Up to the unconfirmed batches the same holds if the ends differ, since a copy may keep a tail that the original has dropped. The bound is that for 256 teams of logs, because the state forgets how many there were. So a smaller cluster could know a little more.

**No address in common.** If the cluster files share none, and no present coordinator remembers a revived node, no node of either side has a place to ask.

**Before `upgrade finalize`.** A cluster state of version 11 must be readable by the last release, and has no room for runs. So a revived run is not recognised then. And a copy that was started then has no mark, and can later pass for the later cluster if three
of its coordinators come within reach. That stops the original, which erases nothing. A random id that is drawn at the upgrade could tell them apart, and was not tried.

**Cost.** A cold start with an empty coordinator's disk needs an operator, and one with a stray disk takes 2.5 s longer. In a cluster of three or four, so does a restart of two machines of which one is empty. What a revived run has confirmed stays only in its folders. Coordinators go on dialling retired addresses.

**Tests.** The stories in `retired_coordinators.rs`, of which `retired_coordinators_do_not_serve_while_all_their_successors_are_off` failed before, the unit tests in `cluster_state/runs.rs`, which alone cover two runs from one generation, and the mutants `run-revived-*`.
