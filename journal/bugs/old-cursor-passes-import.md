# old-cursor-passes-import

**As it stands:** fixed. A new cluster accepted a cursor that its import had undone.

**Found by** an independent test of clients and layers.

**How it showed.** A device missed saves that the new cluster had acknowledged.

**Cause.** The import leapt only to the export's version, so the old cluster's later versions were used again.

**Fix.** An import now has a restore's lock, notices and leap: see [import-overwrites-acknowledged-write](import-overwrites-acknowledged-write.md).

**Test.** None of its own. The case that showed it passes on real processes.
