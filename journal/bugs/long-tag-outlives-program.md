# long-tag-outlives-program

**As it stands:** fixed. A program that used the tag `ledgerline:long` left its snapshot behind for a minute.

**Found by** an independent test of tenants.

**How it showed.** The guide's example failed with 2011 on its seventh run.

**Cause.** The deletion was a background task, for which the network thread did not wait.

**Fix.** Stopping the network ends every lease, and the thread waits for the deletions.

**Test.** `a_program_that_ends_leaves_no_unnamed_snapshot_behind`.

**Cost.** Such a program takes up to 3 s longer to end if the cluster does not answer. A Rust program that exits at once must call `Snapshot::delete`.
