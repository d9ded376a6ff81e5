# half-imported-store-answers

**As it stands:** fixed. After a killed import, syncs and queries left out records that the store had.

**Found by** an independent test of clients and layers.

**How it showed.** `load` found 30 records, and `changes` and a query on an index with a version found none.

**Cause.** Only an old row of the change log made `changes` refuse, and an import writes the records first. Queries never asked.

**Fix.** Syncs and queries share one check (`check_whole`). In a range that was abandoned, it refuses a store whose oldest change, first record or last record is from before that. Rows that `salvage load` puts back count likewise.

**Test.** `a_store_that_has_only_its_records_answers_no_query_and_no_sync`.

**Cost.** A client that only queries now reads the notices too, twice a second. In an abandoned range, each call makes five more reads.

**The second fix.** A store that had lost its whole change log passed again once its first and its last record had been saved anew. Such a save does not even bring back the record's lost entries.
So a client now reads all of such a store once, unless it was destroyed after the mishap (`layers/src/records/wholeness.rs`). Every record must be newer, and the indexes must have exactly the entries that the records list.
That pass is also the cost, for each new store in an abandoned range. Later calls make two reads. The test is `saving_records_anew_does_not_make_a_half_written_store_pass`.

An independent test of the fix found that a finished import of one part of a store hid an abandoned import of the rest. Each part is now judged by its own notices: `a_finished_import_of_one_part_hides_no_abandoned_import_of_another`.
