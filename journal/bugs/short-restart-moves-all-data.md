# short-restart-moves-all-data

**As it stands:** open. A node that was back after 17 of its 20 s lost all its shards while it caught up.

**Found by** an independent record of requests under faults, at 252a0406. It has no test in the suite yet.

**Cause,** by reading. The distributor counts the time that a server was down towards its being stuck, and compares its first lag with that from before the outage.
