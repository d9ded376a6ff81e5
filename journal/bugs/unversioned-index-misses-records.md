# unversioned-index-misses-records

**As it stands:** fixed. A query on an index without a version could succeed and miss records.

**Found by** an independent test of clients and layers, in small stores. For large ones it was a limit in the guide.

**How it showed.** A release without the index saved a note. The next release's query for it gave nothing: in a large store, in one of 21 notes that had been large at an earlier query, and in one of a single note and 52,000 deleted ones.

**Cause.** The comparison of records with the present definitions stopped after 2,000 records, 1 MiB or 50,000 changes, and the query then answered. The client never went back to what it had passed over.

**Fix.** The comparison passes over nothing (`layers/src/records/index_state.rs`). The client remembers its progress after each page, so one that outlasts its transaction goes on in the retry.
Records that the comparing transaction has overwritten are remembered by id, and compared later. Without that, a transaction that saves and then queries would begin anew at each retry. The marks of `reindex` are gone.

**Test.** `without_a_version_one_outdated_record_is_noticed_in_a_store_of_any_size`, and `a_comparison_that_is_cut_short_goes_on_in_the_next_attempt`. The mutant `layers-comparison-stops-early`.

**Cost.** Without a version, each process reads the whole store once for each index, and then every changed record. Queries that begin together each do so, until one has finished. An index with a version pays nothing.

| not taken | why |
|---|---|
| Refusing an index without a version in a large store | Programs that work today would stop as their stores grow |
| A stored verdict of `reindex` | It cannot name the definitions that it is for, and an older release's save would not remove it |
| One comparison that other queries wait for | A query that is no longer polled would hold them up |
