# retired-generations

**As it stands:** partly fixed: for holds, and for recoveries between which no batch is written. There is still no hard bound while nothing moves the trim point.

**How it showed.** Under a hold, 300 recoveries left 299 retired generations and 39 kB. With 1,200 of them on 180 simulated machines, sending the state took each new controller longer than the failure timeout.

**Cause.** Every recovery added its logs to the list, and only the trim point took any away.

**Fix.** A hold that is older than the logs' usual 30 s is broken once it needs over 100 retired generations, as it is when logs are short of room. That takes a commit, so a generation whose batches
are all in its successor is no longer retired at all (`ClusterState::retire`). And recoveries now [back off](recovery-burst.md) to two a second.

**Tests.** `the_cluster_state_stays_small_through_many_recoveries_under_a_hold` failed before. `a_generation_that_holds_no_batch_of_its_own_is_not_retired` has the rule. No story had more than a few dozen recoveries.

**What is left.** If generations keep writing batches, while for ten minutes the distributor commits nothing or an owner makes nothing durable, the list can still reach that size. `the_cluster_state_stays_small_through_many_recoveries_while_storage_makes_nothing_durable` is expected to fail: 300 recoveries leave 40 kB.
A generation with batches of its own cannot be dropped, so a bound would mean refusing to recover. Listing each process once would make the state many times smaller, but changes its format.

**Cost.** A reader that stays away, or a backup whose store stays down, through 100 recoveries loses its hold before the hour is up. It is told why.

**Found by a second reader.** Once the list was over 100 long, for whatever reason, every hold older than 30 s was broken. So one forgotten hold gave a gap to a backup that was only a little behind. Each hold now counts only the generations that it needs itself.
`too_many_recoveries_break_only_the_hold_that_has_been_kept_through_them` failed before.

Breaking cannot be avoided altogether. An hour allows 7,200 recoveries, logs find a batch by its generation, and so each needs an entry: a denser format would only move the limit. The limit of 100 is cautious for a small cluster.
