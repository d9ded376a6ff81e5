# restarted-standby-looks-unavailable

**As it stands:** fixed. A standby that restarted while its primary was down served reads, but its metrics called it unavailable.

**Found by** an independent test of the last fix of [available-while-storage-waits](available-while-storage-waits.md), which caused it. The C API's status also took four seconds there.

**Cause.** A distributor reported only once it had committed its lock, and [such a standby cannot commit](standby-cannot-repair.md). So its status stayed hopeful for good, and knew of no lost copy either.

**Fix.** While its takeover waits at a standby, a distributor reads the map under the last one's lock, asks the servers what they have, and reports. It plans nothing. To call such a site available without looking would have brought the earlier bug back there.

**Test.** `a_standby_that_restarts_without_its_primary_knows_where_its_shards_are` failed before.
