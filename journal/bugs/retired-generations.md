# retired-generations

**As it stands:** partly fixed. Each retired generation takes about 40 bytes to send, no number of them breaks a hold, and optional recoveries slow down before the list is too long to send.
There is no bound if role holders keep failing while nothing is trimmed.

**How it showed.** Under a hold, 300 recoveries left 299 retired generations and 39 kB. With 1,200 of them on 180 simulated machines, sending the state took each new controller longer than the failure timeout.

**Cause.** Every recovery added its logs to the list, and only the trim point took any away.

**The first fix.** A hold that was older than the logs' usual 30 s was broken once it needed over 100 retired generations. That limit is gone: see the end. A generation that
has added no batch is no longer retired at all (`ClusterState::retire`). And recoveries now [back off](recovery-burst.md) to two a second.

**Tests.** `the_cluster_state_stays_small_through_many_recoveries_under_a_hold` failed before. `a_generation_that_holds_no_batch_of_its_own_is_not_retired` has the rule. No story had more than a few dozen recoveries.

**While nothing is trimmed.** That left the case in which generations keep writing batches, while the distributor commits nothing or an owner makes nothing durable: 300 recoveries left 40 kB.
A generation with batches of its own cannot be dropped. Nor can recoveries be refused, since only a commit moves the trim point. So there are two more parts:

- From protocol version 10, a message lists each process of the retired logs once (`protocol/src/cluster_state/packed.rs`). What is stored has not changed.
- The list is allowed 128 entries, or more while the state is under 256 kB and under 4 MB for all nodes together. From there a recovery that only places roles better waits half a second after the last, and twice as long for every four entries more (`controller/retired.rs`).
  So a machine that keeps failing stops getting its roles back. Trimmed logs are forgotten meanwhile, which ends the wait, and `status` tells of it.

`the_cluster_state_stays_small_through_many_recoveries_while_storage_makes_nothing_durable` has the first, and `recoveries_are_slowed_while_too_many_logs_are_retired_and_go_on_once_those_are_trimmed` the second, with the mutant `recovery-retired-unbounded`.
The run with 180 machines has not been repeated.

**Considered.** Copying old generations into new logs puts ever more work into each recovery. Keeping the list in the logs would hide it from status, and from the search for logs that have moved.

**Cost.** Twenty entries beyond the allowed length, a machine that is well again can wait for over ten seconds for its roles, and later for far longer. So can `configure`, and a team that lacks its fourth log. A new controller begins that wait again.
For ten nodes, that takes some 6,000 recoveries with nothing trimmed.

**Found by a second reader.** Once the list was over 100 long, for whatever reason, every hold older than 30 s was broken. So one forgotten hold gave a gap to a backup that was only a little behind. Each hold now counts only the generations that it needs itself.
`too_many_recoveries_break_only_the_hold_that_has_been_kept_through_them` failed before.

Breaking cannot be avoided altogether. An hour allows 7,200 recoveries, logs find a batch by its generation, and so each needs an entry: a denser format would only move the limit. The limit of 100 is cautious for a small cluster.

**Second reader.** At first *every* recovery waited, which bounded the list and broke the promise of progress. Two bad machines are enough for that. One dead store holds the trim point still for as long as its
repair takes, which may be hours, and a machine that flaps can cause a recovery every few seconds. `commits_resume_in_time_however_many_logs_are_retired` failed then.
Now a failure, a complaint, a problem, a full disk and a node that leaves never wait.

Five real processes went from 3cd6cf4 through a mixed cluster, a rollback and `finalize`, with holds that kept the list from emptying, and each release read the other's cluster state.

**What is left.** Machines may take turns to fail for ever, each failure must be followed by a generation that commits, and each such generation needs an entry until it is trimmed. So no rule about *when* to recover
can keep both the promise and a bound: that takes another place for the list, as considered above. `the_cluster_state_stays_small_through_many_failures_while_nothing_is_trimmed` is expected to fail.
By the sizes above, the state that stopped 180 machines now takes several thousand failures with nothing trimmed, once the upgrade is finalized. That has not been run.

**Another reader,** by reading. No recovery that commits depend on is put off. While an optional one is, `status` calls the cluster available, but says that it survives no failure.

**The limit on holds is removed.** It dated from before the list was packed, and it gave a backup a gap that the promise on holds does not allow. A hold lasts an hour at most, and recoveries come at two a second at most,
so a hold adds no more than 7,200 entries, or 290 kB. To reach the size that stopped 180 machines, role holders would have to fail about once a second for that whole hour, which is what is left above.
`a_hold_outlasts_hundreds_of_recoveries_and_its_feed_has_every_commit` replaces the story of the limit, and `the_cluster_state_stays_small_through_many_recoveries_under_a_hold` passes unchanged.

**What would close it.** Copy the batches of the oldest generations to one team, as short teams are filled, and replace their entries by one. Feed positions name the generation of their version, so they would need another proof of their history first. It has not been built.
