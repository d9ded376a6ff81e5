# expire-between-workers

**As it stands:** fixed. It stayed open after a worker of 3cd6cf4, which marks nothing, and [such a worker can no longer hand over to one of this release](../stop-and-restart.md): the cluster is stopped in between. The test that was expected to fail played that handover, and went with it.

**How it showed.** A second reader of [backup-late-manifest](backup-late-manifest.md) suspected it, and another played it on a store in memory. It has not been seen on real processes.
A worker's last manifest has a new snapshot, and lands after the next worker has read the one before. An `expire` reads it before that worker's first write, and keeps only that snapshot.
The worker's manifest then hides it, and lists only snapshots that have been deleted. Nothing could be restored until the worker had completed another.

**Cause.** The store has no locks, and a worker cannot be seen there until it has written. So an expiry could not tell whether the manifest that it went by would last.

**Fix.** The worker can tell. If its report to the cluster commits after the write, any later worker begins after that, and reads this manifest or a later one.

- Before it stores the first manifest in which a snapshot is usable, it marks that snapshot in `unconfirmed/`. After the report it deletes the marks of its own and earlier epochs. So does each worker after its first report.
- An expiry keeps a snapshot from before the lowest mark. It lists the marks after it has read the manifest, and begins again if there is a newer epoch by then, whose worker may have deleted the mark of a snapshot that it never saw.
- For workers of earlier builds, which mark nothing, an expiry stores the manifest that it went by in `expired/`. Readers use that while the newest manifest has nothing to restore. Workers never do.

**Tests.** The story `an_expiry_keeps_its_versions_although_the_next_worker_misses_the_last_manifest` fails if the worker marks nothing. The mutant is `backup-expiry-trusts-late-manifest`. `crates/backup/tests/late_manifest.rs` has the slow expiry and the earlier builds.

**Cost.** For each snapshot, one empty object, a listing and a delete. A mark that is left behind, or lands late, makes expiries keep one more snapshot until the next is complete or a worker begins.
The mark in `expired/` is as large as a manifest. Earlier builds ignore the first kind and only list the second, so they work as before. No layout changes.

**Second reader** of the manifest in `expired/`, by reading only. It is read from the highest mark, whose floor is its own, so it lists no deleted file. It is used whole, and never joined to another's log.
It may be of a history that a forced recovery has dropped, but such a window stays restorable before its gap in any backup.

**What was left while releases could mix.** An earlier build's worker leaves no sign in the store of whether its last manifest came late. The next goes on without that snapshot. Once it has its own, the backup begins there, which is later than `expire` had said. No restore is wrong.

**Options that lost,** by reading. The worker could go on from the manifest in `expired/`, or graft its snapshot on. But that may be of a dropped history, and a slow expiry may write it at any time, also after `stop`.
It could announce itself in the store before it reads, but then one that died at that moment would block every expiry.

**Second reader** of the marks in `unconfirmed/`, by reading only. They can only lower an expiry's floor. Nothing was found.
