# late-node-drops-its-commits

**As it stands:** fixed. A node that comes back after `force-recover` stays out, with its data, if its log or its store is past the branch point.
One that has joined before the point was decided sets aside what it has beyond it, in its log as in its store.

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

## A node that has joined too early

A node that moves before the point is decided cannot go back. If the recovery then ended without it, its store was set aside, but its log's last batches were trimmed like any others.

**Fix.** A segment of an ancestor founding that has a write beyond the branch point is neither reused nor removed (`log/set_aside.rs`). `status` and `salvage list` show it as `log`,
its machine is not safe to remove, `salvage print` prints the writes, and only `salvage discard` erases them. While the point is undecided, all the parent's segments stay.
So do those with a chunk from the last second before the point, since its large commit may lie beyond it, in another team.

| option | why not, or why |
|---|---|
| The recovery waits for every node that has moved | It cannot know them, and one may be gone for good |
| Rename the segments, as stores are | The same file holds batches up to the point, which stores may still need. It would also be a new stored format |
| Keep each segment with any batch beyond the point | Most such batches are empty, and an operator would have to discard nothing, node by node |
| **Work it out at each start, from the segment's name and contents** | Nothing new is stored. But a discard lasts only once the file is gone, which waits for the trim. A restart before that lists the log again |

**Cost.** A log cannot tell whether its tail was acknowledged, so it keeps it. A founding does not record which of its branches were forced, so after one forced recovery, a later `readdress` can set a tail aside too.

## A history with logs and too few stores

A store with nothing beyond the point rejoins. So if the snapshots were only seconds old, the superseded history can keep its logs and have too few stores to start.
No commit is destroyed: those up to the point are in the new history, and those beyond it are in the logs, which are stopped and keep their files.
They could not be read, though. Now a stopped log answers `salvage print` too, from its successor's branch point on.

Such a history still cannot be *served* again, as [the runbook](../../docs/runbooks.md#when-lost-machines-come-back) says. That needs its rows as they were at the point, which the new history's own commits overwrite.
Only a frozen second copy of every store, after every forced recovery, would keep those. `history choose` and `read-out` [refuse](choose-without-shard-map.md) a history without its shard map.

**Tests.** In `staged/supersession.rs`: `logs_that_join_a_recovery_which_ends_without_them_keep_their_commits_until_discarded`, with the mutant `log-erases-dropped-commits`,
and `the_commits_of_a_superseded_history_whose_stores_have_left_are_read_from_its_logs`.

**Still open:** [superseded-history-unreadable](superseded-history-unreadable.md).
