# old-manifest-cut-short

**As it stands:** fixed. What such a MANIFEST does not know of is set aside, and is deleted only once the node has all its data again. It was what was left of [damaged-store-deleted](damaged-store-deleted.md). What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** A store that only 3cd6cf4 had written has no file `DURABLE`. If its MANIFEST had lost its end, it opened at an earlier write, and the later tables and values were deleted.
That lost data if the store was the last copy.

**Cause.** A MANIFEST that is cut short is, byte for byte, one that a crash has left, and a crash also leaves files that the index does not know.

**Fix.** [`set_aside.rs`](../../crates/rocks/src/set_aside.rs). If there is a whole table that the index does not know, all unknown tables and value files are renamed into `storage/set-aside-N`, and a value file with an unknown end is linked there and not cut.
The store then opens as before, and catches up from the logs or is quarantined. The folder is discarded by the quarantine's rule: when this node holds all that is assigned to it, durably and up to date.
As with a store whose MANIFEST is known to be damaged, nothing is served from those files. If they are the last copy, it takes a person and RocksDB's tools to read them.

**Sibling.** After a rollback, 3cd6cf4 writes on and leaves `DURABLE` stale, which hid a cut just as well. Now that file names the MANIFEST that it speaks for, and is written at each opening too.

| not chosen | why |
|---|---|
| Refusing a store with unknown tables | It would quarantine all three replicas after an ordinary power cut |
| Refusing it only with two unknown flushes, which no one crash leaves | The last flush alone may have been durable, and trimmed from the logs |
| Setting aside unfinished tables too | They hold nothing that was durable, and may be what has filled the disk |

**Tests.** `an_old_store_whose_manifest_is_cut_short_keeps_its_files`, which failed before, and the three after it in `crates/rocks/tests/old_stores/opening.rs`.
`what_a_cut_manifest_has_lost_is_kept_until_the_node_has_caught_up` runs real nodes on folders of 3cd6cf4. The simulator's engine has no files, so it cannot see this.

**Cost.** One more small sync at a start. A store that 3cd6cf4 left in the middle of a compaction keeps that compaction's tables until it has caught up. If its disk has no room even for the folder, it is only read until there is.
3cd6cf4 ignores the folders, so after a rollback they stay until the next upgrade.

**Second reader.** No loss was found. New tests leave the files as a crash after each rename or link would, and cut the MANIFEST just after an upgrade.
Three real nodes went from 3cd6cf4 to this release, back, and forward again, killed each time, and had every row. A disk that is too full for the folder was only read about, not tried.
