# damaged-store-deleted

**As it stands:** fixed. A store is inspected, read-only, before it is opened for writing.

**How it showed.** With one flipped bit in a record's length in MANIFEST, a store opened without an error at the first of its five durable writes, and the files of the other four were deleted.
Without CURRENT, RocksDB made a blank store over the old one.

**Cause.** RocksDB takes a length that runs past the end for a torn tail, and both it and `Writer::recover` delete what the index does not know of. `create_if_missing` was always on.

**Fix.** [`inspection.rs`](../../crates/rocks/src/inspection.rs). A store is created only in a folder without tables and value files. The index counts its changes, and the file `DURABLE` has the last count that was
flushed. An index that is behind that is corrupt, and is opened for writing neither as the live store nor in quarantine. Missing value files are also found before anything is written.

A store of 3cd6cf4 has no `DURABLE` until this build first opens it. So a MANIFEST that was cut short before the upgrade looks like a crash, and [its later files are set aside](old-manifest-cut-short.md).

**Tests.** `crates/rocks/tests/old_stores/opening.rs`, whose tests of damage failed before. The earlier tests damaged only tables and value files.
`the_folders_of_the_last_release_are_read_and_written` starts this build on a cluster's folders of 3cd6cf4.

**Cost.** One more small sync for each flush, and a start reads the MANIFEST twice. A new row in the index and a new file, which 3cd6cf4 does not look at, so the layout's version stays.

**Found by a second reader.** The flipped bit still deleted the files of a store that had no `DURABLE`. [`manifest.rs`](../../crates/rocks/src/manifest.rs) now looks for whole records in what RocksDB would ignore as a torn tail.
The tests are `an_old_store_with_a_bad_length_in_its_manifest_is_corrupt_and_is_not_touched` and `an_old_store_whose_manifest_a_crash_has_torn_is_sound`.
Three real nodes under load were killed and restarted ten times, to and fro between this build and 3cd6cf4, and some of those times again while they started. No store was quarantined, and every row was right.

**Second reader of that.** In a MANIFEST of 16 records, each bit of each length was flipped in turn, and each header zeroed in three ways. All were found but a zeroed header of the last record, which looks like [a cut](old-manifest-cut-short.md).
