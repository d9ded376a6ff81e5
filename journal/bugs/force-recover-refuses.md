# force-recover-refuses

**As it stands:** fixed. It goes on without three logs of a team, and gives up a shard of which its owners that are up have nothing.

**How it showed.** In both cases the cluster stayed down, and the command said that it "does not need a forced recovery, or none would help".

**Cause.** Only lost coordinators allowed a forced founding. And a shard counted as safe if an owner's node was up.

**Fix.** The controller sets the status's `is_quorum_lost` while a recovery waits for a team with three logs silent or blank, or for a batch that no log has. The write-off asks the owners what they hold.
If one has a part of the shard, or cannot say, nothing of that shard is erased, and the command names the node. A server whose quarantined store is still opening no longer says that it lacks a key.

**The limit.** If some stores have made a batch durable that no log has, and others have not, no version is left at which all shards can be read. The stores behind cannot get the batch, since its mutations for their shards are on no disk.
Those ahead cannot go back, since the batch overwrote their only version. A store that kept older ones would only move the bound, as any number of batches may be missing. So one side must be given up, and the recovery waits until an operator stops the stores that are ahead.

**Tests.** `a_recovery_is_forced_without_three_logs_and_a_held_feed_and_a_backup_lose_nothing`, `a_shard_is_written_off_although_an_owner_is_up_with_a_useless_old_disk`. In the earlier stories, the logs' machines were the coordinators' too.

**Cost.** Planning a write-off takes a request for each shard.

**Found by a second reader.** Two hangs.

- The last log lacked a batch that its teammates had committed, and another team's logs knew that watermark. The forced recovery went on from there, and no store could ever pass the batch.
  A forced recovery without a witness now reads the logs from the furthest store on, and ends before the first batch that none has. That takes five seconds more if there is one, and it waits until some store is up.
- With a running store ahead of the logs, the forced recovery waited, and advised `force-recover`. It now names those nodes, and goes on once they are stopped. It does not give them up by itself, since they may be the last copies.

Tests: `a_recovery_is_forced_although_the_last_log_lacks_a_batch_that_another_team_knows_of`, `a_forced_recovery_names_a_running_store_that_is_ahead_and_goes_on_once_that_is_stopped`.

**Found by a third reader.** The search for a gap could drop commits that the last log had. If that log went away for five seconds after it was sealed, the blank logs' refusals passed for a gap, and the generation ended where the stores were.
Now each log of the team that is not blank must itself say that it lacks the batch. Otherwise the logs are sealed again, which waits for the absent one.
Test: `a_forced_recovery_drops_nothing_because_the_last_log_is_away_for_a_while`.

**Found by a fourth reader.** A last log whose disk refused reads for those five seconds also said that it lacked the batch, and acknowledged commits were dropped although the disk healed.
A log now answers `Unserved::Unreadable`, which is new in protocol version 10. The recovery then waits without a limit, and `status` names the log. If the sector is bad for good, an operator copies the folder to another disk, where it is plain damage.
Test: `a_forced_recovery_drops_nothing_because_the_last_log_cannot_read_for_a_while`, with the mutant `history-unreadable-batch-is-a-gap`. That way out has not been run.

**Found by a fifth reader.** Two more ways to the same loss, each of which dropped an acknowledged commit in the simulator.

- At version 9 a log could not say that its disk refuses. It now gives no answer to that one request, and the controller waits for a log that answers a ping but not the request.
- A block that was [given up as bad](bad-sector.md) while the log opened counted as damage, although it could be read later. If it held the last batches, the seal reply was simply shorter.
  While a log keeps such a segment, it now calls every batch that it lacks unreadable, and a forced recovery without a witness also asks for the batch after the end, from blank logs too.
  The segment gets no index, so a restart reads it again. `status` advises that restart, or the copy.

Tests: `a_forced_recovery_at_version_9_drops_nothing_because_the_last_log_cannot_read_for_a_while`, and `a_forced_recovery_drops_nothing_for_blocks_that_the_last_log_could_not_read_at_its_start`, with the mutant `history-bad-blocks-are-a-gap`.
It costs an operator's step even if the bad block held nothing of use. A last log that still runs 3cd6cf4 says that it lacks what it cannot read, so [it is not believed](old-log-believed.md).

**Second reader,** by running. A recovery that has a witness did not ask, and dropped such commits by itself: [unread-tail-dropped](unread-tail-dropped.md).
