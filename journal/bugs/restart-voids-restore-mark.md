# restart-voids-restore-mark

**As it stands:** open. After a cold start, `expire` can delete a running restore's files.

**Found by** an independent test of the fixes for cursors and restores, on real processes.

**Cause.** `backup/src/catalog.rs` ages the restore's mark by versions, which now leap. It has no test in the suite.
