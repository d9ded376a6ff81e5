# second-stores-not-repaired

**As it stands:** fixed. Every quarantined store is served. The bug was the price of the fixes of [second-quarantine-not-served](second-quarantine-not-served.md) and
[last-copy-in-second-quarantine](last-copy-in-second-quarantine.md), whose checks are gone.

**How it showed.** All replicas of a shard were rebuilding, and each got lasting damage in its fresh store. The rebuilds did not end, and the logs grew.
Rows that only the fresh stores had stayed unavailable, although each was intact somewhere.

**Cause.** Only a quarantined store goes on despite bad blocks, and a node served only the first of those. So a second store was kept live until another server had read all that the first lacked or could not read.
But a live store stops at its first bad block, so none of the others could. And where the check passed, the copy that it had read could still fail, which left the last one in a folder that was never served.

**Fix.** A damaged store is quarantined without asking anybody, and each store in quarantine has a server and a hold on the trim point (`storage/quarantine.rs`).

- A read that the fresh store cannot answer goes to one of the old stores that hold its keys, picked at random. Readers and copiers try again.
- Each store has half the window and engine memory of the one before, down to a thirty-second of the first's.
- With four stores or more, they are discarded on the word of two other replicas, as when room is short. Until then a fifth is quarantined only after 16 s of use, a sixth after 32 s, and so on.
- Only the first has a [mark of a forced recovery](dropped-leap-blocks-recovery.md). If a recovery was ever forced, the others report no position until they have compared theirs with the logs.
  No quarantined store answers before that, not even the first. A copy is served at the newest version that a node has, and that could have been [one of the dropped history](copy-of-dropped-history.md).
- The first store's mark is no longer removed when a later one is quarantined.

**Options that lost.**
- A fixed limit on the stores. At the limit, this bug is back. To halt copying there would stop all three rebuilds after read errors that pass.
- To ask the stores in turn. That can fall into step with a reader's attempts.
- To serve the `quarantine-2` of earlier builds, where the logs still reach it. 3cd6cf4 wrote a shard off without a clear in the logs, and without asking that store, which would bring the old rows back.
  So later stores have new names, `quarantine.2` and so on. 3cd6cf4 keeps and discards those like its own.

**Tests.** `rebuilding_nodes_with_different_bad_blocks_in_their_fresh_stores_repair_each_other`, `fresh_stores_are_replaced_if_the_first_stores_have_different_bad_blocks`
and the two `a_second_store_in_quarantine_serves_...` failed before. The rest of `second_stores.rs` has many stores and an outdated one, and `later_stores_in_quarantine_...` a dropped history.
On real processes, `every_store_in_quarantine_serves_what_is_intact_unless_it_is_outdated`. The mutants are `disk-later-stores-unserved`, `disk-quarantine-unpaced` and `history-quarantine-trusted`.

**Cost.** Each store in quarantine reads the logs, and writes the stream to disk without compacting. Up to six together take twice the memory that one did, and a few megabytes each. Neither was measured.
Reads of rows that one of them cannot read take more attempts. A read error that passes now restarts a rebuild in the few cases where the check kept the fresh store, which takes room.
A disk that has damaged four stores, with fewer than two sound replicas beside it, holds up the logs for about as long as its trouble has lasted. No message or format changes.

**What it does not cover.** Rows that an earlier build has left only in `quarantine-2` are as they were: for a person to salvage.
