# restore-rewinds-change-log

**As it stands:** fixed. `changes` fails with `SyncAfresh` for a cursor that a restore has undone.

**How it showed.** A device synced a deletion. The user's prefix was restored to before it. The note was back, under its old stamp, and the device never heard.

**Why the device must start afresh.** It may also hold notes that the restored store has never had, and for which it has no tombstone.

**Fix.** A restore writes a notice under `\xff/restored/` as it empties the range, and another as it ends (`client/src/restores.rs`). A client reads the new notices beside a sync's scan, and trusts them for half a second of versions.
The restore waits as long before it loads its first row, so a client that has not heard sees only an empty log. A sync during the restore is refused: it would get a part of the log, and a cursor beyond the rest.

| not taken | why |
|---|---|
| Noticing that the log ends before the cursor | One save after the restore hides it |
| Each change naming the record's previous stamp | Two saves hide it, and a full chain grows without bound |
| A mark written into the store | A restore gives exactly the backup's rows, and knows no layers |
| Reading `\xff/metadataVersion` in each sync | All syncs would go to one team of servers, and any restore would affect every user |

**Cost.** Half a second for each restore, and two reads a second for each client that syncs.

**Tests.** `a_device_that_has_synced_past_a_restore_is_told_to_sync_afresh`, on real processes. `a_version_is_rewound_unless_the_present_history_passes_through_it` has two restores, of which the second undoes the first.

**Limits.** Restores by 7f152596 left no notice. Backups hold no system keys, so a new cluster knows of its own restore only: a device that has not synced since an earlier restore in the old cluster is not told of that one.
