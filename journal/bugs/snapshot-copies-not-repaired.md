# snapshot-copies-not-repaired

**As it stands:** partly fixed. A snapshot's lost copies are not made up, and `status` was healthy meanwhile.

**Found by** a reading of the guide against the promises.

**Cause.** Only shards and batches were counted.

**Fix.** The controller asks the nodes that report a snapshot which keys they have, whenever that set of nodes changes. If some key is on fewer than three machines, `status` is not healthy, and names the snapshot.

**Cost.** After a lost disk, `status --wait` waits until the snapshots that it had are deleted or expire. The field needs protocol 12.

**Left.** The copies are still not made up, and `failures_survivable` leaves snapshots out. A snapshot is first counted when it is 3 s old, and by a new controller within about a second.

**Test.** `status_is_not_healthy_while_a_snapshot_lacks_a_copy`.
