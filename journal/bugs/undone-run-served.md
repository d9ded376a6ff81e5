# undone-run-served

**As it stands:** fixed. It gave wrong answers, and took a person's mistake.

**How it showed.** In [the review of the four rules](../four-rules-review.md), on real processes. All data folders were copied while the cluster was stopped, the cluster went on, and later the copies were put back.
Then one node was given its `storage` of the run that had been undone. 8 to 15 of 30 reads gave the undone value, and `status` said "Healthy". A clone at the same addresses, in another network, is the same case.

**Cause.** Neither `readdress` nor `force-recover` lies between two such runs, so they share a founding, and [the header](../store-identity.md) is the same in both. A store of the node's own founding was never compared with the logs.

**The fix.** The header says whose a store is, and its position must be a batch of this history too. Before a store applies its first batch, its own is compared with the logs'.
If no batch has come after five seconds, it is compared with the present instead: no store of this history has a later version, or more batches in less time. A store that fails is moved to `unknown-N`, unchanged.

**Cost.** One more read of one batch from the logs, at each start of a store.

**Tests.** `a_store_of_a_run_that_was_undone_is_neither_served_nor_erased`. The mutants are `header-other-run-served` and `header-other-run-counted`.

**A wrong guess.** The story first restarted a node that had a log too. The recovery then waits, as it should, since a store remembers more batches than the logs have.

**What is left.**
- If the logs have been trimmed past the store's batch number, it looks like an old copy of the node's own. It is never served, and is erased once other nodes have its shards.

**Found later,** by an independent test on real processes. The comparison took a timeout of five seconds for a match, so a cut at that moment was enough.
Now it waits for the logs, and an error counts as it would for the next batch: the store asks again, or goes into quarantine. That costs no sound store, since the logs keep a second more than any owner needs.
Until the comparison, a store's position is no watermark, and it is no source of a copy at its own version. Nor does it hold up a recovery whose logs have run without a break.
The test is `a_store_of_an_undone_run_is_not_taken_for_want_of_an_answer`.

**Found by the simulator,** in `--mistake drill --seed 48` of [this patch](../patches/seeds-draw-started-copies.patch). In the moment before it was refused, a node with a whole folder from a copy replayed its own log, and answered a read from that.
A store now follows no log until its node has heard a controller, or the sequencer of its generation.
