# query-misses-concurrent-save

**As it stands:** partly fixed. A transaction committed on a query's empty result, although an older release had meanwhile saved a matching record. An index without a version still allows that.

**Found by** an independent test of the application interfaces.

**How it showed.** The new release removed a folder as empty while the old one added a note to it. Both committed.

**Cause.** The old release writes no entry where the query reads, and the proof that the index is built conflicted with nobody.

**Fix.** A save has a write conflict on a key that lists its release's index versions. A query has a read conflict on all such keys but those that agree with it up to its own index.
Without versions, two releases write the same bytes, so the query would have to conflict with every save in the store.

**Test.** `a_query_conflicts_with_a_save_by_a_release_that_lacks_its_index`. The test after it is expected to fail.

**Cost.** One conflict key for each save, and two ranges for each query in a transaction that writes. During a rollout, such a transaction loses to any save by the other release. Programs that are built with the layers of protocol 11 write no such key.
