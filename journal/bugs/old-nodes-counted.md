# old-nodes-counted

**As it stands:** closed. No node of 3cd6cf4 can join a cluster of this release, which [speaks neither version 9 nor 10](../stop-and-restart.md). The mechanisms below were deleted with version 9, and the stories that still apply are in `sim/src/staged/incidents/mixed_releases.rs`.

**How it showed.** A node of 3cd6cf4 counted towards `failures_survivable` although its log was damaged, or its disk crawled while it was no log. For commits that only a hold needs, it also counted if it came back with an old or empty disk.

**Cause.** 3cd6cf4 neither tests its disk nor notes damage, so its heartbeats are the same either way. To count no old node would not do: a sound cluster would survive no failure, and `status --wait` would never allow the second machine of [an upgrade](../../docs/upgrades.md).

**Fix.** The controller asks (`controller/old_nodes.rs` and `old_findings.rs`, which go with version 9).

- Every three seconds it has each old node `Open` generation 0, which never exists. The log syncs an empty frame for that. The node counts for five seconds after each test that took under 750 ms.
- It reads each team with an old member through, by subscriptions to no keys. A log that has restarted counts only after that. An old log says "missing" of a skipped batch too, so the team is read in step,
  and a gap costs a copy only if fewer than three logs have the batch. Otherwise two logs that had skipped different batches would hold up an upgrade for as long as a hold stands.
- Nor does a gap count that ends before all that storage and holds need. After a power cut under a hold, the trim point may stay below what the logs have dropped, since 3cd6cf4 stores no samples.

**Tests.** In `sim/src/staged/incidents/version_9.rs`, `old_logs_*`, `an_old_spare_counts_again_*` and `a_spare_with_a_bad_disk_does_not_count_before_it_is_upgraded` failed before. `batches_that_old_logs_*` guard the other side.
The mutant is `status-counts-old-logs`. The simulator's old nodes are this code with the old protocol, so the scenario `old-logs` does the same to real logs of 3cd6cf4. No real disk was made to crawl.

**Cost,** until the last node is upgraded. Each old node syncs 4 kB every three seconds, into at most three segments. If that hangs or fails, the node loses its roles, as a log would.
Each log of such a team reads up to 16 MB a second, and 64 MB after a restart, a recovery or an election. Under a hold, each step of a rollback now waits for that, as each step of an upgrade does, and so may a step after an election.
Damage to a log that has not restarted is unknown until a pass comes to it, and a new controller must find it again. 3cd6cf4 reads through the kernel's cache, which can hide damage for as long as it has the batch.

**Second reader.** One hang was found, and is fixed. If all coordinators restarted under a hold and the logs did not, the logs could remember a later trim point than the controller learned. They answered "trimmed" for ever,
no pass ended, and no restarted old log counted again. Such an answer is now a gap like any other (`old_logs_that_have_trimmed_more_*`, which failed before; nobody else has read that fix). Logs of this release had a like flaw, [trim-point-set-back](trim-point-set-back.md).
By reading 3cd6cf4, generation 0 makes no segment spent that was wanted, is dropped at the next trim, and is used by no reader of surveys. It also writes below the reserve, and on a full disk it fails as a log's write does.
Also by reading, a gap just before all that is needed could hold chunks of a commit that is needed, and costs no copy all the same. Many nodes and large logs were not tried.
The real pair, built before these two fixes, kept every promise in the scenario `upgrade`, and in `ledgerline-faults --held-feed` with upgrades, kills, power cuts, old logs, flipped bits and full disks: seed 229737881 on five machines, and 202709131 on seven.
The mutants `status-counts-old-logs` and `status-counts-damaged-logs` were built together. `old_logs_that_come_back_*` catches the first, and `logs_without_room_to_mend_*` the second.

## Keeping an old controller out of office

**How it showed.** All the above needs a controller of this release. An old one stayed until its own machine's turn came, which could be the last, and any old coordinator could succeed it.
After a forced recovery it would go on without a leap of versions, so that backups and feeds joined two histories ([history-goes-back](history-goes-back.md)).

**Fix.** An upgraded coordinator that follows an old controller promises itself a higher ballot (`controller/old_controller.rs`). The controller resigns when a heartbeat tells of that, in 3cd6cf4 too.
The challenger then stands at once, with no pre-vote, and with a ballot above any that the others would pick. It challenges only while it is no suspect, a quorum can vote and a read version can be had.
Then it rests for four seconds, and twice as long each time, up to ten minutes.

No read version can be had during a forced recovery, and old stores have flaws of their own there. So this release's `force-recover` gives up nothing while a node that answers is old. It names those nodes.

**A wrong guess.** This was once rejected unbuilt, as needing many rounds of elections, since any coordinator might win. The challenger nearly always wins the first, since it alone knows that one is coming.
The stories at first demanded that, and on one seed of twenty an old coordinator was quicker. That race cannot be closed from our side, so they now leave time for two more challenges.

**Tests.** `a_spare_with_a_bad_disk_does_not_count_once_any_coordinator_is_upgraded`, `an_upgraded_coordinator_is_the_controller_until_the_last_step_of_a_rollback` and
`nothing_is_given_up_until_every_node_that_runs_is_upgraded` fail with the mutants `status-old-controller-stays` and `history-forced-beside-old-nodes`. `an_upgraded_coordinator_that_keeps_freezing_does_not_stop_commits` guards the other side.

**Cost.** One more election in an upgrade, and up to four in a rollback. They pause no commit. The checks of old nodes, with their costs, begin at the first coordinator's restart and last until the last one's.
In mid-upgrade, `force-recover` needs every running node upgraded first. No message or format changes.

**Second reader. One hole, fixed.** A coordinator that had been cut off during elections challenged with a ballot below the controller's. Nobody resigned, and it waited for that for good.
It now outbids the ballot in its view too, and tries again if nothing has happened in ten seconds. `an_upgraded_coordinator_that_has_missed_elections_takes_the_office_again` failed before on 6 seeds of 20.
With one to four challengers and random faults of one machine at a time, 150 seeds had no lost progress and no loop of elections. By reading, the promise is safe unsaved: it only makes the coordinator refuse more.
Before that fix, the real 3cd6cf4 gave way within three seconds of each of four upgrades of one or two coordinators, and again after the new controller was frozen. The real pair kept every promise in the scenario `upgrade` (seed 695046287),
and in `ledgerline-faults` with upgrades, kills, freezes, partitions, power cuts and old logs (seed 573013). The harness forces recoveries with the old command line, so it meets no refusal.
The two changes to stories ask as much as is promised: no time is promised for the takeover, and what old nodes must do after a forced recovery is checked as before.

## Old storage nodes that nothing lists

**How it showed.** Without a controller, `force-recover` finds only the seeds, the coordinators, the pipeline and those that the operator names. On real processes, it named two old coordinators, and not three old storage nodes.

**Fix.** Those nodes keep asking the others for a controller, and a connection's greeting says which versions the caller speaks. A node that an old one has asked within three seconds ends its advice on the lost quorum with `Status::OLD_NODE_RUNS`.
`force-recover` asks every node that it has found, and refuses if any says so. It cannot name the node, since the question carries no address.

**Test.** `no_recovery_is_forced_beside_an_old_node_that_is_neither_a_seed_nor_has_a_role`, which failed before. The mutant is `history-forced-beside-old-seekers`.
With one real storage node of 3cd6cf4 among eight, the command refused, and went on once that node was upgraded.

**Cost.** Before `finalize`, each plan of a forced recovery takes up to 0.7 s longer, and is refused for three seconds after the last old node has stopped. No layout changes.

## What is left

While no coordinator runs this release, status is that of 3cd6cf4. So it is in the moment before a challenge, and while every upgraded coordinator is down, is a suspect or rests, or nothing commits.
It counts all of the above, and may forget a dead node that has no role and no shard.
A node that it has forgotten, and that no controller of this release has ever heard of, is not listed later either. If `finalize` overlooks it, it exits when it is started with the old release.
The new `force-recover` cannot know of an old node that is down, frozen or cut off from all that it asks.
The old command line still forces a recovery beside old nodes, with that release's flaws. A new controller then [does not believe an old log](old-log-believed.md).

**Why there is no whole fix.** Only a coordinator can be the controller. Until one has been upgraded, and again once the last has been rolled back, none of our code runs where the answer is made.
`a_spare_with_a_bad_disk_does_not_count_before_any_coordinator_is_upgraded` is expected to fail.

**An option that lost.** The new command line could call every cluster with an old controller unhealthy. But `status --wait` would then allow no step of an upgrade that begins elsewhere than at a coordinator, nor the end of a rollback.

**Second reader** of the refusal beside an unlisted node, by reading, and by one run of its story, which demands all that it did before. Nothing was found.
