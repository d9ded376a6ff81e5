# sync-misses-end-of-import

**As it stands:** fixed. A device that synced through an import stayed empty for good.

**Found by** an independent test of clients and layers.

**How it showed.** The store had five notes, and the device none.

**Cause.** The import's first notice said that it had ended. So syncs went on during it, and one just after its end trusted a stale list of notices.

**Fix.** An import now has a restore's lock, notices and leap: see [import-overwrites-acknowledged-write](import-overwrites-acknowledged-write.md).

**Test.** None of its own. The case that showed it passes on real processes.
