# backup-launders-half-written-store

**As it stands:** open. A store that `restore --abandon --keep-partial` left half written answers queries, and misses records, once a later backup of it is restored into another cluster or with `--into-prefix`.

**Found by** an independent test of the fix of [export-launders-half-written-store](export-launders-half-written-store.md). The copy had 90 notes, and a query and a sync gave none, with no error.

**Cause.** Only a notice among the system keys tells of half-written keys, and a backup has none of those. The restore's own notice calls the rows foreign, so that no earlier notice counts (`backup/src/restore/target.rs`).

**A fix** would have a backup list those ranges, as an export does, and a restore write their notices under the new keys. That changes the backup's format, and has not been tried.

**Test.** `keys_that_were_left_half_written_are_still_so_under_another_prefix` is expected to fail.
