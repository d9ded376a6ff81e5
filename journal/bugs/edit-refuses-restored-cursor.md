# edit-refuses-restored-cursor

**As it stands:** open. A cursor from after an import gets `SyncAfresh` once its own record is saved again.

**Found by** an independent test of the fixes for cursors and restores, on real processes.

**Cause.** `layers/src/records/sync.rs` demands that the record's stamp is unchanged. It has no test in the suite.
