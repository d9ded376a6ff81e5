# expire-between-workers

**As it stands:** partly fixed. Something can always be restored. But the versions that such an expiry kept are lost once the next snapshot is complete.

**How it showed.** A second reader of [backup-late-manifest](backup-late-manifest.md) suspected it, and another played it on a store in memory. It has not been seen on real processes.
A worker's last manifest has a new snapshot, and lands after the next worker has read the one before. An `expire` reads it before that worker's first write, and keeps only that snapshot.
The worker's manifest then hides it, and lists only snapshots that have been deleted. Nothing could be restored until the worker had completed another.

**Cause.** The store has no locks, and a worker cannot be seen there until it has written. The kept files are all there, but no manifest lists them.

**Fix.** An expiry stores the manifest that it went by in its mark, which used to be empty. Readers use that while the newest manifest has nothing to restore. Workers never do.

**Tests.** `crates/backup/tests/late_manifest.rs`. The first test failed before, and the second is expected to fail.

**Cost.** The mark is as large as a manifest. Earlier builds only list it, so they work as before.

**What is left.** The worker goes on without that snapshot. Once it has its own, the backup begins there, which is later than `expire` had said. No restore is wrong.

**Options that lost,** by reading. The worker could go on from the mark's manifest, but that may be of a history that a forced recovery has dropped. It could announce itself in the store before it reads,
but then one that died at that moment would block every expiry.
