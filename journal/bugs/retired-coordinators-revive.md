# retired-coordinators-revive

**As it stands:** open in part. Retired coordinators that boot within reach of their successors join them, and a run that they have revived stops when it meets the later one. While all successors are off or cut off, it still serves, and no node can know better.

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

## What is left, but could be known

- The stop is not stored. If the stopped nodes all restart, they serve until they are told again, which takes two seconds.
- If the later cluster's very next recovery also followed a power cut, both sides began a run from one generation. Each then looks like a copy of the other, and neither stops.
- It needs runs, and so cluster version 12. A copy that was started before that version can pass for the later cluster, if three of its coordinators are in reach.
- If no revived node is among the later controller's seeds or missing nodes, the two do not meet after the wait.

**Cost.** A cold start with an empty or stray coordinator's disk takes 2.5 s longer. What a revived run has confirmed stays only in its folders.

**Tests.** The stories in `retired_coordinators.rs`, of which the last is expected to fail, `only_the_side_that_left_a_shared_run_at_an_earlier_generation_is_overtaken`, and the mutants `run-revived-*`.

The first script now passes, but only because its successors boot three seconds late, about when the wait ends. With ten seconds, the founders served the old value until then. They then stopped, `status` said why, and new clients read the confirmed one.
