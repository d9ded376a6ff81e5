# snapshot-copies-not-repaired

**As it stands:** partly fixed. A snapshot's lost or damaged copies are not made up. `status` was healthy meanwhile, and `check` did not read them.

**Found by** a reading of the guide against the promises.

**Cause.** Only shards and batches were counted.

**Fix.** The controller asks the nodes that report a snapshot which keys they have, whenever that set of nodes changes. If some key is on fewer than three machines, `status` is not healthy, and names the snapshot.

**Cost.** After a lost disk, `status --wait` waits until the snapshots that it had are deleted or expire. The field needs protocol 12.

**Left.** The copies are still not made up. A snapshot is first counted when it is 3 s old, and by a new controller within about a second.

**Damage.** Each node reads its snapshots back, one at a time, about a minute after it has them and then hourly, at up to 8 MB/s. `check` has it do so at once. A copy in which any read has met damage no longer counts, but is kept. A restarted node counts it until it has read it again.

**Tests.** `status_is_not_healthy_while_a_snapshot_lacks_a_copy`. `check_finds_a_bad_block_in_a_snapshot` and `a_damaged_copy_of_a_snapshot_that_nobody_reads_stops_counting` failed before. `a_damaged_copy_of_a_snapshot_is_made_up` is expected to fail.
