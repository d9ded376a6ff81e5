# backup-launders-half-written-store

**As it stands:** fixed. A store that `restore --abandon --keep-partial` had left half written answered queries, and missed records, once a later backup of it was restored into another cluster or with `--into-prefix`.

**Found by** an independent test of the fix of [export-launders-half-written-store](export-launders-half-written-store.md). The copy had 90 notes, and a query and a sync gave none, with no error.

**Cause.** Only a notice among the system keys tells of half-written keys, and a backup has none of those. The restore's own notice calls the rows foreign, so that no earlier notice counts.

**Fix.** The manifest lists those ranges, and from which version each list counts (`backup/src/half_written.rs`). The leader works that out by the clients' own rule, as its session or its log begins, and whenever a notice ends something.
A restore writes a notice for each range, under its new keys, just before its last, as an import does.

| not taken | why |
|---|---|
| One list, as an export has | A backup restores many versions. Those from before the mishap would be refused too |
| Every notice in the manifest | They are never removed, and the manifest is written every second |

**A sibling, by reading.** A write-off's notice looks like that of a restore which is given up. It ended the stretch in which the backup hides an import's keys, although they stayed locked.
It now does not while the import's record is still there (`server/src/backup/locked.rs`). If that has gone before the backup hears of either, the versions between have those keys half written, and say so.

**Tests.** `keys_that_were_left_half_written_are_still_so_under_another_prefix`, `only_the_versions_of_a_backup_at_which_keys_were_half_written_pass_that_on`, `a_write_off_during_an_import_shows_none_of_its_rows_in_the_backup`,
and the mutants `restore-forgets-half-written` and `backup-unlocks-at-write-off`.

**Cost.** A manifest with such a list has format 4, which no earlier build reads. It is written only in protocol 12, and any other keeps its format. The leader reads all notices once more for each import or restore.

**Limits.** Versions that an earlier release backed up have no list, and restore as before.
