# dead-import-keeps-dead-holds

**As it stands:** open. While an import or a restore is unfinished, no feed's hold is broken for its age, even if the import and the reader have both died. `exclude` waits meanwhile.

**Found by** an independent test of the changes to cursors, feeds and holds, on real processes.

**How it showed.** A dead import of `z/` kept the hold of a dead reader of `a/`. With `--hold-limit 35s`, `exclude` still waited after 85 s. `status` named the hold and the import, but not that one keeps the other.

**Cause.** Since [long-restore-ends-held-feeds](long-restore-ends-held-feeds.md), the time for which a restore is writing is no part of a hold's age, without bound. A hold records neither its reader's keys nor when it was last written.

**Not fixed.** A bound on that time would again break the holds of live readers that wait for a long import, which costs them their place. To tell the two apart, a hold must store more, and that was not tried.
The hold is still broken before it fills a disk. To end the wait, run the import again, or `restore --abandon`, or release the hold.

**Test.** `a_hold_that_nobody_moves_is_broken_during_a_restore_that_does_not_end` is expected to fail.
