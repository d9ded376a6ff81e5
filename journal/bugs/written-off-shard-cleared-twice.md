# written-off-shard-cleared-twice

**As it stands:** fixed. It lost acknowledged commits in silence, and took damage to one store in the moments after a write-off.

**How it showed.** It was found by reading, and a second reader showed it in the simulator. The new owner of a written-off shard served it, took a commit, and put its store in quarantine before the shard had other owners.
It then cleared the shard again, although the old store still had the row.

**Cause.** The mark that tells the new owner to start the shard empty stayed until the shard had other owners.

**Fix.** The commit that clears the shard also removes the mark (`storage/copy/mod.rs`). Only that life of the server remembers what it has still to start, for a shard that it takes in parts, or a commit whose outcome is unknown.
After that it copies like any other, from its own quarantine too.

**Wrong guess.** The first fix removed the mark in a second commit, once the empty shard was on disk, so that a crash would never call for another write-off. But the shard was served before that commit, and a crash between the two left the mark.

**Tests.** `a_shard_that_was_written_off_is_not_cleared_again_when_its_only_owner_finds_damage`, and the stories in `write_offs.rs`. The mutant is `write-off-mark-stays`.

**Cost.** If the new owner crashes between its clear and the sync that follows, the shard had no copy again, and `force-recover` had to be run again. It now replays the shard from the logs: `a_write_off_ends_although_its_new_owner_crashes_before_it_has_synced_the_shard`. No message or format changes.

**What was left, and is closed** by [the gate](../erasing.md). No node of an earlier build can join a cluster. The command no longer clears the range, so there is one clear, the new owner's.
A blind write that commits before that clear is written off with the shard's other rows. No system could do otherwise and still give commits one order: the write-off is a clear at one version within the command's run, and that write is before it, like one made just before the command. The command says so.

**Second reader,** by running. A crash the moment that the new owner had the shard, and damage later, cleared a confirmed row: `a_shard_that_was_written_off_is_not_cleared_again_after_its_new_owner_has_crashed` failed on two of two seeds. That led to the present fix.
`a_shard_can_be_written_off_again_wherever_its_new_owner_crashes` crashes it at six moments, and finds no wait without end.

The change of the first story in 2f33435e is as strict, by reading. The faults, the 50 ms and the row that must be read are the same. Its owners are destroyed rather than erased, and no founder can rebuild the shard from the logs, which could only have hidden the bug.
But it left the story on one seed, where it had played 40. It plays those again.

A new owner that had [kept the range](unassigned-last-copy-erased.md) had nothing to start, and so left the mark. The command now asks it first, and then sets none: `a_shard_that_was_written_off_to_a_node_that_had_kept_it_is_not_cleared_again` failed before.

**Second reader** of the present fix. The two stories of a crash in `write_offs.rs` pass on seeds 1 to 20. Reading found no way to a second clear. A write-off among nodes of mixed builds was not run.
