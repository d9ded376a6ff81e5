# second-stores-not-repaired

**As it stands:** fixed. Every quarantined store is served. The bug was the price of the fixes of [second-quarantine-not-served](second-quarantine-not-served.md) and
[last-copy-in-second-quarantine](last-copy-in-second-quarantine.md), whose checks are gone.

**How it showed.** All replicas of a shard were rebuilding, and each got lasting damage in its fresh store. The rebuilds did not end, and the logs grew.
Rows that only the fresh stores had stayed unavailable, although each was intact somewhere.

**Cause.** Only a quarantined store goes on despite bad blocks, and a node served only the first of those. So a second store was kept live until another server had read all that the first lacked or could not read.
But a live store stops at its first bad block, so none of the others could. And where the check passed, the copy that it had read could still fail, which left the last one in a folder that was never served.

**Fix.** A damaged store is quarantined without asking anybody, and each store in quarantine has a server and a hold on the trim point (`storage/quarantine.rs`).

- A read that the fresh store cannot answer goes to one of the old stores that hold its keys, picked at random. Readers and copiers try again.
- The stores share equally the window and the engine memory that one had.
- With four stores or more, they are discarded on the word of two other replicas, as when room is short. Until then a fifth is quarantined only after 16 s of use, a sixth after 32 s, and so on.
- Only the first has a [mark of a forced recovery](dropped-leap-blocks-recovery.md). If a recovery was ever forced, the others report no position until they have compared theirs with the logs.
  No quarantined store answers before that, not even the first. A copy is served at the newest version that a node has, and that could have been [one of the dropped history](copy-of-dropped-history.md).
- The first store's mark is no longer removed when a later one is quarantined.

**Options that lost.**
- A fixed limit on the stores. At the limit, this bug is back. To halt copying there would stop all three rebuilds after read errors that pass.
- To ask the stores in turn. That can fall into step with a reader's attempts.
- To serve the `quarantine-2` of earlier builds, where the logs still reach it. But those builds did not make the logs wait for it, so they seldom do.
  Later stores have new names, `quarantine.2` and so on. 3cd6cf4 keeps and discards those like its own.

**Tests.** `rebuilding_nodes_with_different_bad_blocks_in_their_fresh_stores_repair_each_other`, `fresh_stores_are_replaced_if_the_first_stores_have_different_bad_blocks`
and the two `a_second_store_in_quarantine_serves_...` failed before. The rest of `second_stores.rs` has many stores and an outdated one, and `later_stores_in_quarantine_...` a dropped history.
On real processes, `every_store_in_quarantine_serves_what_is_intact_unless_it_is_outdated`. The mutants are `disk-later-stores-unserved`, `disk-quarantine-unpaced` and `history-quarantine-trusted`.

**Cost.** Each store in quarantine reads the logs, and writes the stream to disk without compacting. The time that takes was not measured. With a share of the window, each keeps fewer seconds under heavy writes.
Reads of rows that one of them cannot read take more attempts. A read error that passes now restarts a rebuild in the few cases where the check kept the fresh store, which takes room.
A disk that has damaged four stores, with fewer than two sound replicas beside it, holds up the logs for about as long as its trouble has lasted. No message or format changes.

**What it does not cover.** Rows that an earlier build has left only in `quarantine-2` are as they were: for a person to salvage.

**Second reader.** Found no way to a stale row: a quarantined store only follows the logs, and answers nothing once they no longer reach it. The fix stands, with three changes.

- It had widened the exception in `docs/memory.md` to twice the memory. Now the stores share what one had (`all_quarantined_stores_together_get_a_quarter_of_the_memory`), though an engine's buffers are never under about 2 MiB.
  Nodes of 256 MiB that took 6 MB of writes a second peaked at 204 MiB with one store, and with six at 226 MiB before and 213 MiB after. That is one run of each.
- Three nodes could discard on each other's word: [discard-on-word-of-memory](discard-on-word-of-memory.md). That was older, but the rule of four stores gave it a second way in.
- A node could deny having the rows of a quarantined store: [reopened-quarantine-denied](reopened-quarantine-denied.md), also older.

**A wrong guess** was that 3cd6cf4 writes a shard off without a clear in the logs, so that a `quarantine.2` could bring old rows back after a rollback and a second upgrade. By reading, its `hand_over` clears the range in the transaction that gives the shard away.
So the store either applies that clear, or is older than the logs. It can differ from a new owner that ran 3cd6cf4 only by the commits which [that one lost](write-off-drops-commits.md), as any former owner can. This was not run.
