# restore-rewinds-change-log

**As it stands:** fixed. `changes` fails with `SyncAfresh` for a cursor that a restore has undone, and `changes_since` after any restore. The last section has what a cursor alone cannot show.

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

**What the first fix missed.** The last three tests in `cli/tests/operations/layers.rs`, and those of `restore_history.rs`, have these.

| case | what happened | now |
|---|---|---|
| The record store through the C API | It read no notices | It shares the client's code for them |
| `import` | It left no notice | It leaves one before its first row and one after its last |
| An abandoned restore | It counted as finished, so a device took half a log for the whole | Its rows give no cursor |
| A new cluster, and a cursor more than a day past the backup | The cursor lay beyond the notice, and saw nothing | A cursor that the cluster has not reached is refused, and a leap of versions covers the backup's age |
| A standby, restored twice from another cluster | The first notice made good cursors fail for ever | A notice says whether its rows are another cluster's |
| A restore between two pages of a sync | The first page had passed the old place of a record that was edited later, and the restore put it back there | `changes_since` |

A client that is cut off during the notice is safe: its trust ends at a version, and not at a time.

**What a cursor alone cannot show.** A device that was between two pages at a restore, and one that begins afresh after it, pass the same cursor at the same version. The first lacks a record behind that cursor, and the second must go on.
So either the device says when it last synced, or the restore gives its rows new stamps, and is then no longer exact. The same goes for a device that has slept through two restores, if the second is of a backup
that is not the cluster's latest: backups hold no notices. `changes_since` notices both.

**Limits.** Restores by 7f152596 left no notice. If the old cluster has run on after the restore, or had an import after its backup, a cursor from there is refused only until the new one reaches it. [Its cold starts are allowed for](rollback-leap-too-short.md).
