# old-primary-outranks-successor

**As it stands:** fixed. A replaced primary came back with a higher epoch, stopped its successor and took its clients.

**Found by** an independent test of the standby, on real processes.

**How it showed.** A switchover was left half done and undone, which the standby never heard of. The standby later failed over. When the old primary was back, clients read none of 20 acknowledged rows.

**Cause.** Sites that are apart count their own epochs, and the higher was taken for the later.

**Fix.** A site yields only to one that knows of all its failovers. `failover` also carries each site's record to the other, if it reaches both. If each has failed over unknown to the other, both stop and an operator chooses: see [the decision](../site-fence.md#which-site-yields).

**Test.** `sites_that_have_each_failed_over_unknown_to_the_other_let_the_operator_choose`, `a_switchover_that_is_left_half_done_is_undone_without_loss`, and the model's flaw `RanksByEpoch`.

**Cost.** Two such failovers end in an outage, until an operator has chosen. A witness refuses the second of them.
