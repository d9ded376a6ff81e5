# write-off-clears-kept-copy

**As it stands:** open. It erases the last copy of confirmed rows. It takes the loss of all the owners that the shard map names, and an operator's `force-recover`.

**How it showed.** A second reader showed it in the simulator. An owner was replaced, the three that then had the shard were lost, and it returned within the logs' 30 s.
It [kept the shard](unassigned-last-copy-erased.md), caught up, and answered for it. `force-recover` listed the shard as having no copy. The write-off's clear reaches that node too.
Before nodes kept such shards, it would have erased the rows by itself.

**Cause.** The command asks only the nodes that the map names (`admin/write_off.rs`).

**Attempt that failed.** The command asked every node that is up for both ends of each lost shard, and gave up none that some node had. The story then passed on 20 seeds.
But on real processes `a_forced_recovery_names_the_keys_without_a_copy_and_serves_the_rest` failed, two times of two: nothing was written off, and the cluster stayed unavailable.
Probably the two survivors had kept the lost shards, whose drop was not yet on their disks when they restarted. That was not confirmed. Both would have had to be stopped.

**Still to try.** To give the shard to a node that has all of it, up to date, without clearing it.

**Test.** `a_shard_is_not_written_off_while_a_former_owner_serves_it` is expected to fail.
