# unread-batch-passes-for-same

**As it stands:** fixed. It gave wrong answers, and took a dropped history and a present one that had both leapt.

**How it showed.** It was found by reading, and a second reader showed it in the simulator, with a store whose batch number was set to the last that the logs had trimmed. That store served a commit which `force-recover` had dropped.

**Cause.** A store compares its own batch with the logs' batch of that number. If the logs had the next batch, but could not give that one, it took the error for a match.

**Fix.** After such an error the store goes on only if the next batch is at most 15 s after its own. Otherwise it does as when an entry is lost: it keeps asking, and goes into quarantine once others serve all its shards (`storage/follow.rs`).

**Option that lost.** To take every error for another history. A sound store would go into quarantine and stop answering, even with a last copy.

**Test.** `a_store_does_not_serve_a_dropped_history_if_the_logs_cannot_give_its_own_batch`. The mutant is `history-unread-batch-matches`.

**Cost.** After a forced recovery, a sound store is copied anew if no log has its own batch and a longer pause or a leap follows just that one. If it is a last copy, it is kept but waits. No message or format changes.

**What that left.** Two histories that had leapt to within those 15 s of each other, at the very batch that no log could give. Now [a store's header](../store-identity.md) names its founding,
and each founding records the last batch that it keeps of its parent. That decides without the logs. They are asked only about a store or a branch of an earlier release.

**What no system can reach.** The same coincidence, for a store that has been away since an earlier release forced a recovery. That release recorded neither the store's founding nor the branch point, and the logs have forgotten the batch.
So two clusters whose disks are the same in every bit can differ in whether that batch was kept. To distrust all such stores would give up sound last copies.

**Second reader,** by running. The cost was wider than said: a forced recovery often ends at just such a batch, and then no store went on. See [forced-end-has-no-batch](forced-end-has-no-batch.md).
