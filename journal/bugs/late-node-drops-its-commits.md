# late-node-drops-its-commits

**As it stands:** fixed. A node that comes back after `force-recover` stays out, with its data, if its log or its store is past the branch point.

**How it showed.** A site was off. One zone was restored from snapshots taken 30 s earlier, and forced. When the real machines booted, they all moved into the new history.
The superseded one could no longer be listed, read out or chosen. Of 206 acknowledged rows, 162 were in stores that were set aside, and 44, which only logs had, were destroyed.

**Cause.** A node moved unless it knew a later revision of the cluster state. But one generation can commit for months at one revision.

**Fix.** `node/succession.rs` compares the node's log and live store with the branch point, and waits until it has read both.

| the node | what it does |
|---|---|
| is reached by the command, before the point is decided | moves, since the recovery is made from such nodes |
| has nothing beyond the point | moves by itself |
| has a store or a watermark beyond it | stays |
| has only a log's tail beyond it | stays after a forced recovery, since three logs may have had that tail and acknowledged it. After an ordinary one it moves |
| is late while the point is undecided, and has no log | moves, so that the recovery sees its store and waits if that is ahead |
| is late while the point is undecided, and has a log | lets the recovery end, and is judged by the point. If there is none after 10 s, the recovery needs a log, and it moves |

| option | why not |
|---|---|
| Only logs stay, since a store is set aside and not erased | A history with no stores cannot be taken back |
| Nobody moves unasked before the point is decided | The command does not know all the stores, and "put a log's disk back" would never end a wait |
| Move, and go back if the point turns out lower | The node would need the cluster states and registers of both foundings |

**Tests.** The three stories about late nodes in `staged/supersession.rs`, with the mutants `lineage-late-*`. Earlier stories either let a generation pass, or brought back one store and expected it to join.
Those now have the command reach that node, so they still check a dropped store inside the new founding.

**Cost.** A late node that is ahead only by empty batches stays too, until an operator erases it.

**What remains.** A node that moves before the point is decided cannot go back. If the recovery then ends without it, its store is set aside, and its log's last batches are dropped, as the plan said.
A store with nothing beyond the point rejoins. So if the snapshots were only seconds old, the superseded history can keep its logs and have too few stores to be read out.
