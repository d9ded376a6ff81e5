# load-passes-reserve

**As it stands:** fixed. The reserve counts what storage has yet to write.

**How it showed.** A load of 20 MB/s was refused at a reserve of 64 MiB, and the disks still filled to the last block. Storage then retried its oldest segment for ever, so a later clear never reached the engine.

**Cause.** The reserve was compared with the free space of the moment, but storage writes a commit five to ten seconds after it was admitted.

**Fix.** Storage reports twice the size of its window, and the room that its next compaction needs. The collector and the distributor count that too. Nodes say which volume they are on. The controller adds up those bytes for each volume, with
what each server is behind, and takes the sum from the free space (`pacing/backlog.rs`). Clears are still refused only by the real free space. A log's disk counts promises only if the log could not move.

A server whose disk *something else* has filled still writes its segments in order, so a clear of other rows does not help it until there is room for those. Its shards [can move](full-disks-keep-shards.md).

**Wrong guess.** To count the window once. With small rows, the flushed tables then took more than was left free, and a minute after a clear commits were still refused.

**Tests.** `the_reserve_counts_what_all_nodes_on_a_disk_have_yet_to_write`. With real processes, the same load was refused in time, and a clear emptied the disks. The simulator missed it because its engine takes no space.

**Cost.** Two fields in protocol version 10, so an upgraded cluster has all of the fix after `upgrade finalize`. Near the reserve, commits are refused a little earlier, and may be admitted again once storage has written.

**Second reader.** Read only. What the fix leaves is [clear-behind-unwritten-rows](clear-behind-unwritten-rows.md).
