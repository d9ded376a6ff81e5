# full-standby-never-recovers

**As it stands:** fixed. A standby whose disks were at their reserve moved no shard to new nodes, and took no clear.

**Found by** an independent test of the standby, on real processes.

**How it showed.** Nothing changed in 90 s after three empty nodes were added, as `status` advised.

**Cause.** It stopped taking batches, and its own commits ride in those.

**Fix.** At the reserve it still takes batches that only clear, and any batch while one of its own commits waits or a shard is moving.

**Test.** `a_standby_whose_disks_are_at_their_reserve_takes_what_can_free_them`.

**Cost.** Those batches use the reserve. If a busy primary spends it before the moves end, the standby stops as any cluster does, and needs larger disks.
