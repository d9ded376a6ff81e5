# import-lock-not-mirrored

**As it stands:** fixed. Local reads at a standby saw keys half imported, and so did all reads after a failover during an import.

**Found by** reading.

**Cause.** The lock was only in the primary's cluster state.

**Fix.** The standby's sequencer has the keys locked before it takes the batch with an import's first notice, and adds a record of the import to that batch. The last notice removes the record, which lifts the lock. A seeding does not end during an import.

**Cost.** Each import costs the standby a recovery. After a failover within one, `attach` is refused until it is replaced or abandoned. A standby of protocol 11 locks nothing.

**Test.** `a_standby_shows_nothing_of_an_import_until_it_has_finished`, `half_imported_keys_stay_locked_after_a_failover_until_another_import_replaces_them`, and the mutant `standby-import-unlocked`.
