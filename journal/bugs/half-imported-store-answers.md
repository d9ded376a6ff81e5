# half-imported-store-answers

**As it stands:** partly fixed. After a killed import, syncs and queries left out records that the store had.

**Found by** an independent test of clients and layers.

**How it showed.** `load` found 30 records, and `changes` and a query on an index with a version found none.

**Cause.** Only an old row of the change log made `changes` refuse, and an import writes the records first. Queries never asked.

**Fix.** Syncs and queries share one check (`check_whole`). In a range that was abandoned, it refuses a store whose oldest change, first record or last record is from before that. Rows that `salvage load` puts back count likewise.

**Test.** `a_store_that_has_only_its_records_answers_no_query_and_no_sync`.

**Cost.** A client that only queries now reads the notices too, twice a second. In an abandoned range, each call makes five more reads.

**What is left.** A store that has lost its whole change log passes again once both its first and its last record have been saved anew.

An independent test of the fix found that a finished import of one part of a store hid an abandoned import of the rest. Each part is now judged by its own notices: `a_finished_import_of_one_part_hides_no_abandoned_import_of_another`.
