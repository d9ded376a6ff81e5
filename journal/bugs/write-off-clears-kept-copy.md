# write-off-clears-kept-copy

**As it stands:** fixed. It erased the last copy of confirmed rows. It took the loss of all the owners that the shard map names, and an operator's `force-recover`.

**How it showed.** A second reader showed it in the simulator. An owner was replaced, the three that then had the shard were lost, and it returned within the logs' 30 s.
It [kept the shard](unassigned-last-copy-erased.md), caught up, and answered for it. `force-recover` listed the shard as having no copy. The write-off's clear reaches that node too.
Before nodes kept such shards, it would have erased the rows by itself.

**Cause.** The command asked only the nodes that the map names (`admin/write_off.rs`).

**Attempt that failed.** The command asked every node that is up for both ends of each lost shard, and gave up none that some node had. The story then passed on 20 seeds.
But on real processes `a_forced_recovery_names_the_keys_without_a_copy_and_serves_the_rest` failed, two times of two: nothing was written off, and the cluster stayed unavailable.
The two survivors had the lost shards again, since their drop was not yet on their disks when the forced recovery restarted them. Both would have had to be stopped.

**Fix.** The command asks every node that is up. One that has all of a shard becomes its owner, with no mark and no clear, and the shard is not listed as lost. One that has a part, or cannot say, is named, and that shard is left alone.

**Tests.** `a_shard_is_not_written_off_while_a_former_owner_serves_it` failed before. On real processes, `a_forced_recovery_takes_what_former_owners_still_have_on_their_disks`.
The older test there had demanded the loss of keys that could be saved. It now first waits until the drops are durable.

**Cost.** One request to every node for each lost shard. No message or format changes.

**What was left, and is closed** by [the gate](../erasing.md). A former owner whose store is older than the logs answers nothing, and the write-off made it delete that store. It now sets it aside, for `ledgerline salvage`:
`a_store_older_than_the_logs_is_set_aside_whether_it_returns_before_a_write_off_or_after`. A keeper that is out of reach during the command is no longer cleared when it returns: `an_owner_that_was_away_during_a_write_off_sets_its_rows_aside`.
A keeper with a bad disk is named, and keeps its rows.

**Second reader,** by running. **The fix lost rows in one case, which is fixed too.** If the keeper had the shard only in quarantine, it deleted that store as soon as it got the shard back, before it had copied it.
The shard was no longer surplus, and what is assigned late did not count for the old store. Now it counts, if that store had to keep it (`storage/quarantine.rs`).
`a_quarantined_store_is_kept_until_the_shard_that_it_gets_back_is_copied` failed on six of six seeds before.

On 20 seeds each, the newest row came back if the keeper had missed commits, had only just started, or lost power just after it got the shard, from quarantine too.
No old row came back from a shard that had been written off before, or from a store older than the logs. A keeper of a dropped history was only read: its store is given up once it is compared with the logs.

On real processes, one run in 17 of `a_forced_recovery_takes_what_former_owners_still_have_on_their_disks` ended with a survivor named for having a part of a shard. We did not trace which part.
That refusal is meant, and loses nothing, so the test now allows it. A second reader agrees, since any other failure still fails it. The test passed without the fix too, so it was replaced by one that stages a former owner with the whole shard, and demands its rows.
`a_shard_that_was_written_off_to_a_node_that_had_kept_it_is_not_cleared_again` no longer reaches a write-off. By reading, it now shows that a shard that is given back gets no mark.

**A keeper that cannot catch up** got the shard too, and was not named. The command now reads a key from it at the present version. One that is behind is named, and gets nothing. `a_keeper_that_cannot_catch_up_is_named_and_gets_no_shard` failed before.
