# snapshot-begins-inside-restore

**As it stands:** fixed. A coordinator that was cut off made a snapshot in the middle of a restore, and its export had 0 of 3,000 rows.

**Found by** an independent test of the operator's tools.

**Cause.** The node looked for a lock in its own cluster state, which was old. Proxies of the new generation served it all the same.

**Fix.** The transaction that makes the snapshot also reads the restores' records. A restore is recorded before it is locked, and a lock that comes later brings a recovery, which that commit does not survive.

**Cost.** A snapshot is also refused while a restore of its keys is only being planned.

**Left.** Whether a standby is being seeded is still taken from the node's own cluster state. A node that has missed the attaching might make the same mistake. That has not been tried.

**Test.** `a_coordinator_that_has_missed_a_lock_takes_no_snapshot_of_its_keys`.
