# standby-cannot-repair

**As it stands:** open. A standby that hears nothing from its primary cannot move or repair shards.

**Found by** reading.

**Cause.** Its own commits, such as those of its shard map, ride in the primary's batches. Any version that it chose itself might be the primary's next. No fix has been tried.

**Test.** `a_standby_that_hears_nothing_can_commit_what_a_repair_needs` is expected to fail.
