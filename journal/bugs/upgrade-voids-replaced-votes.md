# upgrade-voids-replaced-votes

**As it stands:** fixed. During an upgrade, a coordinator whose disk was replaced under 252a0406 had no whole vote, so two failures could stop commits.

**Found by** an independent test of [the fix that caused it](replaced-node-votes-twice.md), on real processes.

**Cause.** New proposers discounted a substitute until the next epoch. A controller of 252a0406 begins none for a new disk, and still reports the full margin.

**Fix.** A substitute's vote is partial only from cluster version 12, when every controller renews the epoch (`ClusterState::has_partial_vote`). Before that, its [tenure](restored-twin-votes-twice.md) keeps out the machine that it has replaced.

**Cost.** Until `upgrade finalize`, a replaced machine that still runs 252a0406 is kept out only by the new epoch, as it has no tenure to compare.

**Test.** `a_disk_that_was_replaced_before_an_upgrade_has_a_whole_vote_during_it` failed without the fix.
