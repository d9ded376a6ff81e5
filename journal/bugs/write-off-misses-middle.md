# write-off-misses-middle

**As it stands:** fixed. `force-recover` erased confirmed rows that running nodes were serving, after it had said that no node had them.

**How it showed.** In the outside check, on real processes. A forced recovery ended just before a heavy batch, and all three replicas [sealed](dropped-slices-erase-older-rows.md) its slices.
The rows between them were served. The write-off listed their shards as lost, and 82 rows that had just been read were empty afterwards.

**Cause.** A server denied any range that it did not have whole. So the write-off looked for parts only at a shard's two ends, where a copy begins. Sealed slices can cover both.
It also asked only owners for parts, although a destination's may be the last.

**Fix.** A server no longer denies a range of which any of its stores has any part, if it is asked at `Scan::NEVER`. A sealed range is a part too, since its older rows can be salvaged.
All of a shard's servers are asked. The command now names such nodes also when it has first forced a recovery or given up other shards, and says what to do if they cannot simply be stopped.

**An option that lost.** To split the shard, and give up only its holes. That needs a new message, and would end the quarantines that have the holes' older rows.

**Test.** `a_shard_is_not_written_off_while_rows_between_its_holes_are_served`, which also follows the command's advice to its end. The mutant is `write-off-misses-middle`.
The simulator missed it because its one story of sealed slices had them in the middle of a shard.

**Cost.** More shards wait for [`--give-up-parts`](write-off-advice-stops-cluster.md) before they can be given up, and the cluster is `UNAVAILABLE` meanwhile. No layout changes.

**What was left, and is closed** by [the gate](../erasing.md). No server of an earlier build can join a cluster, and `Holdings` lists every part that a node has. A part on a node that was stopped for the write-off is set aside when that node returns.

**Second reader.** Ran the first case again on real processes: all 244 sampled rows that were served stayed so, and nothing was given up. The command names one node for each shard, although three had parts.
Following its advice showed [holed-shard-blocks-repairs](holed-shard-blocks-repairs.md). A feared dead end, in which each new destination copies a part and must be stopped in turn, did not occur in the simulator: such a shard gets no destinations.
