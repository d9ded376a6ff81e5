# rollback-leaves-import-locked

**As it stands:** fixed, and never released. A standby whose sequencer went back to the last release during an import kept that import as unfinished. Once it took over, the keys were locked, and the advised `restore --abandon` cleared them.

**Found by** an independent test of the operator's tools, on real processes. The fix of [import-lock-not-mirrored](import-lock-not-mirrored.md) caused it.

**Cause.** A new sequencer added the lock and the record at the first notice, also before `finalize`. An old one passed the last notice, and removed neither.

**Fix.** A standby locks the keys of imports only once its upgrade is finalized (`sequencer/src/follow.rs`).

The same test found that a new sequencer beside an old controller asked for its lock for ever, and stalled the standby. That had the same cause.

**Test.** `an_unfinalized_standby_records_no_import_that_the_last_release_would_leave_unfinished`, and the mutant `standby-locks-before-finalize`.

**Cost.** An import that begins before the standby is finalized is not hidden there, as in the last release. See [unfinalized-failover-shows-half-import](unfinalized-failover-shows-half-import.md).
