# Telling a cluster from its copies

**As it stands:** each recovery that rests on restarted logs begins a *run*, and the cluster state lists the last 32. Within a run, any node's word for a newer cluster state is enough. Into a later run, it takes a controller or an inquiry. A state that has diverged is never adopted.

## The problem

A copy of the folders that is started needs no command, so it has its original's founding. One folder from it [ended the original](bugs/one-copied-folder-ends-cluster.md), since its revision was higher.

## Options

Only the last was built. The others failed on paper.

| option | why not |
|---|---|
| A chain of ids, one for each revision or generation | A bounded list covers minutes of a bad day. And if the original has not changed its state since the copy, the copy's does descend from it |
| Believe only a controller | After a power cut, a coordinator with an old disk must learn of its appointment before there can be one |
| Believe only three folders | A chosen state is on three disks, and two may go bad |
| A new founding at each power cut | Every node and client would have to restart |
| Let the stray node take the cluster's state, and refill | It would erase its log, which may be the last trace of the run that the operator wanted |
| Runs, and an inquiry | Chosen. A copy cannot commit without beginning a run, and runs are rare, so nothing changes between power cuts |

## The rules

- The inquiry asks the told state's coordinators and logs, and the node's own logs (`node/runs.rs`). A log that has committed beyond the batch after which the told run began refutes it.
- A coordinator of a diverged run counts as a blank one, so that it does not hold up the others after a power cut. Its node is told to stop only once the cluster commits.
- A run that began from a generation which the cluster had already replaced [stops when it meets that cluster](bugs/retired-coordinators-revive.md).
- A folder that is neither proven nor refuted makes a cold start wait, and `status` names it. The same disks result if all the others went back in time, and then going on would drop commits in silence. Nothing is adopted or erased meanwhile.

## Cost

About 25 bytes of the cluster state for each power cut, version 8 of `identity` and `register`, one request, and a few bytes in each heartbeat. A node that has missed a power cut and finds no controller needs one more round trip.

## What is left

- Runs are recorded from cluster version 12. Before `upgrade finalize`, only the ids of the generations that both states still name tell them apart.
- If copies of a *running* cluster's folders are put back on all nodes but one, that one is in the same run, and is believed. The cluster then stops as for three old logs, and erases no log.
- A node with an empty folder believes the first cluster state that it is told. If that is a stray's, it is kept out too, and must be emptied again.
