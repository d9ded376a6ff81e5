# import-overwrites-acknowledged-write

**As it stands:** fixed. An import had none of a restore's guards. It replaced a write that was acknowledged while it ran, kept the metadata version, showed half its rows, and leapt only to the export's version.

**Found by** independent tests of imports beside applications and syncing devices.

**Cause.** `import` had its own few lines for checking emptiness, clearing and leaving a notice. They were not extended when restores got the lock.

**Fix.** An import is a restore's record with no snapshot, which only its command works on (`restore/import.rs`). It is admitted, begun and finished by the same functions (`exclusions.rs`, `target.rs`).
Each of its commits reads that record, so one that was replaced or abandoned writes no more. A copy of a cluster is compared by the replicas' checksums, since locked keys cannot be scanned.

A cluster with a standby refuses restores, and the guide sends its operator to `import`. Refusing that too would have left no way, so the controller grants an import's lock there, and refuses a switchover meanwhile.
The lock is not mirrored: local reads at the standby, and all reads after a failover, can see the keys half imported. Layers are told by the notice.

**Test.** The stories in `imports.rs`, and `an_import_reaches_the_standby_and_a_site_that_fails_in_one_can_rejoin`.

**Cost.** An import costs one recovery. One that is killed leaves its keys locked until it is run again with `--overwrite`, or abandoned. A difference from the source is named by a page of keys, and no longer by one key.
