# second-stores-not-repaired

**As it stands:** open. It is the price of the fix of [second-quarantine-not-served](second-quarantine-not-served.md), before which such shards went out of service for read errors that passed, too.
The fix of [last-copy-in-second-quarantine](last-copy-in-second-quarantine.md) has widened it.

**How it shows.** All replicas of a shard are rebuilding, and the shard came to them meanwhile. Then each gets lasting damage in its fresh store. The shard stays unavailable, although every row is intact somewhere.
The nodes stay `REBUILDING` and hold the trim point, so the logs grow. Nothing is deleted. In one run, the nodes repaired each other once the rows that had held up the first rebuild could be read again.

It also shows with older shards, if each first store has a bad block in rows that its fresh store has copied. The first stores then serve every row between them, but the rebuilds do not end, and the logs grow. They did end before that second fix.
By reading, so it does on a node that has the last replica. If an atomic operation needs its fresh store's bad block, the rows that only this store has are unavailable too.

**Cause.** Only a quarantined store goes on despite bad blocks, and a node serves only the first of those. So a second store is kept live until another server has read all that the first lacks or cannot read. But a live store stops at its first bad block, so none of the others can.

**What is left to try.** No fix has been tried. Serving every quarantined store should do it. The engine must then hand them all out, and each needs its own server, its hold on the trim point, and its mark of a forced recovery.
Quarantining the second store after some time would not: it would never be served again.

**Test.** `rebuilding_nodes_with_different_bad_blocks_in_their_fresh_stores_repair_each_other` is expected to fail. It did on each of six seeds.
So is `fresh_stores_are_replaced_if_the_first_stores_have_different_bad_blocks`, which did on each of 40.
