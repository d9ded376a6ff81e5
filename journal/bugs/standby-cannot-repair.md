# standby-cannot-repair

**As it stands:** partly fixed. A standby that hears nothing from its primary repairs shards only once an operator has stopped it.

**Found by** reading.

**Cause.** Its own commits, such as those of its shard map, ride in the primary's batches. Any version that it chose itself might be the primary's next.

**Fix.** `standby detach --force` at the standby stops it, and `status` advises that. Its versions leap away from the primary's. It keeps its copy, repairs it, and can export it or fail over with `--force`.

**Cost.** It must then be seeded again, and the primary's versions leap past its own.

**Why the rest stays.** A site cannot tell a link that is down for a minute from one that is gone, and stopping gives up its place in the stream. To repair and follow on, its own commits would need versions apart from the primary's. That has not been tried.

**Test.** `a_standby_that_is_told_to_stop_repairs_its_shards_and_takes_a_snapshot`, and the step `Stop` of the sites' model. `a_standby_that_hears_nothing_can_commit_what_a_repair_needs` is expected to fail.
