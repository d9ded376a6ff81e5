# small-store-query-misses

**As it stands:** fixed. A query missed a record in a store of 21 notes.

**Found by** an independent test of clients and layers.

**How it showed.** In a store that had once been large, and in one with 50,000 deleted records.

**Cause.** That of [unversioned-index-misses-records](unversioned-index-misses-records.md).

**Fix.** The same.

**Test.** `without_a_version_one_outdated_record_is_noticed_in_a_store_of_any_size`.
