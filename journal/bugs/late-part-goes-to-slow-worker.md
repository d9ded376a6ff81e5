# late-part-goes-to-slow-worker

**As it stands:** fixed. With two slow workers, a backup could fall 28 s behind although other nodes were idle. Its restores were exact.

**Found by** [delaying the files](../redesign-checked.md) of two workers among four, by 3 s or 25 s each, on 16 to 20 real nodes.

**Cause.** A late part goes to the node with the fewest tasks. That was often the slow one that had just lost its own part. And a part that had been moved had no further deadline in that round.

**Fix.** For 30 s, a node that was late counts as having one more task. A moved part is moved again after 4 s, and then after 16 s. The last node has no deadline, so a round always ends.

| | trials | over 10 s behind | worst lag |
|---|---|---|---|
| before | 10 | 3 | 28.2 s |
| after | 15 | 0 | 4.0 s |

**Tests.** No story shows it. The 112 stories of backups and 2,800 fresh seeds passed with the fix, on 6002e73c.

**What stays.** A part is late only against half of the others. If most workers are slow, or the only one is, nothing moves.
