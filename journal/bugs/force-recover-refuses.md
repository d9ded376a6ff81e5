# force-recover-refuses

**As it stands:** fixed. It goes on without three logs of a team, and gives up a shard of which its owners that are up have nothing.

**How it showed.** In both cases the cluster stayed down, and the command said that it "does not need a forced recovery, or none would help".

**Cause.** Only lost coordinators allowed a forced founding. And a shard counted as safe if an owner's node was up.

**Fix.** The controller sets the status's `is_quorum_lost` while a recovery waits for a team with three logs silent or blank, or for a batch that no log has. The write-off asks the owners what they hold.
If one has a part of the shard, or cannot say, nothing of that shard is erased, and the command names the node. A server whose quarantined store is still opening no longer says that it lacks a key.

**What is left.** By reading: if a store that is up has made more durable than the last log has, the forced recovery still waits, since stores cannot be taken back. The operator must stop that node, and force again.
And if the last log has skipped a batch that the stores still need, they cannot go on, as when all four logs are gone.

**Tests.** `a_recovery_is_forced_without_three_logs_and_a_held_feed_and_a_backup_lose_nothing`, `a_shard_is_written_off_although_an_owner_is_up_with_a_useless_old_disk`. In the earlier stories, the logs' machines were the coordinators' too.

**Cost.** Planning a write-off takes a request for each shard.
