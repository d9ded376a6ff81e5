# second-stores-not-repaired

**As it stands:** open. It is the price of the fix of [second-quarantine-not-served](second-quarantine-not-served.md), before which such shards went out of service for read errors that passed, too.

**How it shows.** All replicas of a shard are rebuilding, and the shard came to them meanwhile. Then each gets lasting damage in its fresh store. The shard stays unavailable, although every row is intact somewhere.
The nodes stay `REBUILDING` and hold the trim point, so the logs grow. Nothing is deleted. In one run, the nodes repaired each other once the rows that had held up the first rebuild could be read again.

**Cause.** Only a quarantined store goes on despite bad blocks, and a node serves only the first of those. So a second store is kept live until another server has read all that the first lacks. But a live store stops at its first bad block, so none of the others can.

**What is left to try.** No fix has been tried. Serving every quarantined store should do it. The engine must then hand them all out, and each needs its own server, its hold on the trim point, and its mark of a forced recovery.
Quarantining the second store after some time would not: it would never be served again.

**Test.** `rebuilding_nodes_with_different_bad_blocks_in_their_fresh_stores_repair_each_other` is expected to fail. It did on each of six seeds.
