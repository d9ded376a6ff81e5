# copied-range-outlives-dropped-history

**As it stands:** fixed. It gave wrong answers for good: one replica served commits that `force-recover` had dropped, and the others did not. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** It was found by reading, and then shown in the simulator. A store copied a range, in a move or a rebuild, in the seconds whose commits a forced recovery then dropped.
It went on in the new history, with the dropped rows in that range. If the dropped history had leapt, it instead counted as a copy of a range that it never served.

**Cause.** A store was judged by its position alone. But a chunk is made durable at once, as a snapshot at the newest version, while the position on disk is five to ten seconds older. So the position was kept, and the snapshot was not.
The slices of a heavy batch are ahead of the position in the same way.

**Fix.** If a recovery was ever forced, a snapshot that a store finds ahead of its position is in doubt, and does not count as a copy. Its version must be that of a batch, or the last before one.
If the stream passes over it, or it is beyond a fresh read version, the store is quarantined, and serves all but that range while it is copied again (`storage/follow.rs`). It cannot be read before that, since the store has not reached its version.

**Options that lost.**
- To erase the range. That was the first fix, and [lost older rows](dropped-slices-erase-older-rows.md).
- To serve nothing of the store, as when its position is ahead. Recoveries are forced when machines are lost, so many stores are copying, and their other shards may be last copies.
- To drop every snapshot that is ahead. Most are of the history that was kept, and their sources may have let go of them.

**Tests.** `a_store_does_not_serve_what_it_had_just_copied_of_a_dropped_history` and `a_store_copies_again_what_it_had_just_copied_of_a_dropped_history_that_had_leapt` failed before, on three of three seeds. The mutant is `history-snapshot-trusted`.
With the check made in every cluster, forced or not, 500 seeds checked 437 snapshots and dropped none by mistake, nor did 120 wide ones.
Earlier stories left a store ahead by 15 s, and none was copying.

**Cost.** Such a store is rebuilt. After a forced recovery, a store that restarts counts for what it had just copied only once it has caught up with that. No message or format changes.

**What no system can reach.** A replica that went on through a forced recovery under 3cd6cf4 keeps such rows. Rows carry no version, the store's position has long been in the new history, and the logs have forgotten both.
Nor can a vote decide, since two of three replicas may have copied them. `ledgerline check` finds that the replicas differ.

**Second reader.** By running, a last copy that was ahead of its store, and of the history that was kept, was served: `a_last_copy_that_was_just_made_outlives_a_forced_recovery_that_keeps_it`.
By reading, every snapshot has the version of a batch or the one before, so none of the kept history is dropped, and a drop is written with the position that passes it.
The cost is wider than copies. All replicas slice a heavy batch, so if a forced recovery ends just before one, each erases the same slices, with the older rows between their keys. Had it ended any earlier, those stores would all be in quarantine. That was not run.
The check of a store's own position had a hole: [unread-batch-passes-for-same](unread-batch-passes-for-same.md).

**Another reader,** by running a random story on 30 seeds. A store was rebuilt or drained under load, a forced recovery dropped up to four seconds, either history might leap, and stores restarted afterwards.
All replicas that answered agreed, and every row could be read in the end.
