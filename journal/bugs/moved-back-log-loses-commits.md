# moved-back-log-loses-commits

**As it stands:** fixed. A log's file that was moved away under a running node, and later moved back, cost the commits since. The fix of [erased-folder-counts](erased-folder-counts.md) caused it, and no release had it.

**Found by** an independent test of that fix. With `mv` on all three nodes and then a power cut, the cluster stayed down, and 300 acknowledged rows were in no log.

**Cause.** The node put a copy back and wrote to that. The second `mv` replaced the copy with the stale file, and the node left that in place.

**Fix.** A file that still has a name on the same file system is linked back, so it stays one file. A file that has taken an open one's name is renamed to `displaced-*`, and the node's own is put back.
A file with two links was also copied before the log reused it, which [was needless](linked-segment-needs-room.md).

The same test found two more faults. A copy that a crash had left unfinished stayed for good, with users' values: it is now deleted at the start. A file for which there was no room kept smaller ones from being put back: each is now tried.

**Cost.** `displaced-*` stays until somebody deletes it.

**Left.** A crash within three seconds of a deletion or a replacement finds the folder as the person left it.

**Tests.** `a_file_that_is_moved_away_and_back_has_every_write` and the three after it failed before.
