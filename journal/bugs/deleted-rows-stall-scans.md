# deleted-rows-stall-scans

**As it stands:** fixed. Dead rows are merged away, and a scan gives up its thread after each partition that is mostly dead.

**Found by** an independent test of storage, on 252a0406. After 12 million rows were deleted one by one, 400 scans for the first of them held up another client for 40 s.

**Cause.** Tombstones are small, so nothing flushed or merged them. A scan skipped any number of them in one job, which could not be cancelled, and eight such jobs took all reader threads.

**Fix.** Upkeep merges a paged-out partition once half of its rows may be deleted. Many small range clears hide rows just as well, and cannot be counted unread.
So a scan that crosses a partition and finds under a quarter of its rows alive marks it as *sparse*, and upkeep merges that too.
After a sparse partition, a scan leaves the event loop, or goes to the end of the readers' queue. That holds in snapshots too, which are never merged.

**Cost.** Deleting a whole partition row by row writes it about once more. `check` and the scrubber mark sparse partitions, but keep their thread for a whole page.

**Tests.** `rows_that_were_deleted_one_by_one_leave_nothing_for_scans_to_skip` and `rows_under_many_small_clears_are_skipped_only_once_and_never_on_the_event_loop` failed before. `sparse_scans` checks the rows of a scan in steps.
The first reproducer now passes: the other client waited for 0.18 s at most.
