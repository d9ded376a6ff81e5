# fresh-cursor-refused-after-import

**As it stands:** fixed. A paged sync could never finish.

**Found by** an independent test of clients and layers.

**How it showed.** Each cursor at a change that was saved during an import got `SyncAfresh`.

**Cause.** Nothing kept writers out, and a stamp between an import's two notices counts as undone.

**Fix.** An import now has a restore's lock, notices and leap: see [import-overwrites-acknowledged-write](import-overwrites-acknowledged-write.md).

**Test.** None of its own. The case that showed it passes on real processes.
