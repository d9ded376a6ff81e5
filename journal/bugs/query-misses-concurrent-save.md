# query-misses-concurrent-save

**As it stands:** partly fixed. A transaction committed on a query's empty result, although an older release had meanwhile saved a matching record. A save by a program that was built with the layers of protocol 11 still allows that.

**Found by** an independent test of the application interfaces.

**How it showed.** The new release removed a folder as empty while the old one added a note to it. Both committed.

**Cause.** The old release writes no entry where the query reads, and the proof that the index is built conflicted with nobody.

**Fix.** A save has a write conflict on a key that lists its release's index versions. A query has a read conflict on all such keys but those that agree with it up to its own index.
Without versions, two releases write the same bytes. So the key ends in a number that names the client and its type of record, and a query on such an index conflicts with all keys but its own.

**Test.** `a_query_conflicts_with_a_save_by_a_release_that_lacks_its_index`, and the test after it.

**Cost.** One conflict key for each save, and two ranges for each query in a transaction that writes. During a rollout, such a transaction loses to any save by the other release.
Without a version, it always loses to any other client's save in that store.

**What is left.** The layers of protocol 11 write no such key. All that they do write, this release's saves must write too, for the sake of their readers. So a query could see them only by conflicting with every save,
or if saves changed a counter without a write conflict, which was not tried. `a_query_conflicts_with_a_save_by_the_layers_of_an_earlier_protocol` is expected to fail.
