# dropped-slices-erase-older-rows

**As it stands:** fixed. It erased confirmed rows on every replica, and took a forced recovery that ended just before a heavy batch. No release had it.

**How it showed.** A second reader found it in the fix of [copied-range-outlives-dropped-history](copied-range-outlives-dropped-history.md), and it was then shown in the simulator.

**Cause.** That fix erased a range whose snapshot was of the dropped history, to copy it again. But every replica writes the slices of a heavy batch ahead of its position,
and a slice spans older rows that the batch did not touch. So all erased the same rows, and nothing was left to copy or to salvage. A copy whose source had been lost went the same way.

**Fix.** Nothing is erased. A store with such a snapshot goes into quarantine (`storage/follow.rs`). There it *seals* the range, by giving it a version that no read and no batch reaches, and goes on serving its other ranges.
It is discarded by the usual rules, once its shards have been copied or written off. A manifest does not tell a slice from a copy, so both are treated alike.

**Option that lost.** To quarantine the store and serve nothing of it, as when its position is ahead. Its other shards may be last copies.

**Test.** `slices_of_a_dropped_batch_are_not_served_and_the_older_rows_in_them_are_not_erased` failed before, on three of three seeds. It forges the slices on disk. The mutant is `history-dropped-range-erased`.

**Cost.** Such a node copies all its shards again, and not one range, and does not count as a copy meanwhile. No message or format changes.

**What was left, and is closed** by [the gate](../erasing.md). A store with sealed rows was deleted once their shard had been written off. It is now set aside, and `ledgerline salvage` reads the sealed rows too.
No system could serve them as the cluster's own: the store has one value for each key, and those that the dropped batch replaced exist nowhere.

**Second reader,** by reading only. No flaw was found.

**Another second reader,** by running. Two replicas crashed 25 times while they sealed, served and rebuilt, and a sound one came late: `sealed_slices_outlive_crashes_and_are_discarded_once_a_sound_replica_is_back`. No dropped row was served, and no older one erased.
But "the usual rules" discarded a quarantined store at once if the map that was kept did not give it the shard: [unassigned-last-copy-erased](unassigned-last-copy-erased.md).
