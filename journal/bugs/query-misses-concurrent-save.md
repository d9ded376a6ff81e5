# query-misses-concurrent-save

**As it stands:** fixed. A transaction committed on a query's empty result, although an older release had meanwhile saved a matching record.

**Found by** an independent test of the application interfaces.

**How it showed.** The new release removed a folder as empty while the old one added a note to it. Both committed.

**Cause.** The old release writes no entry where the query reads, and the proof that the index is built conflicted with nobody.

**Fix.** A save has a write conflict on a key that lists its release's index versions. A query has a read conflict on all such keys but those that agree with it up to its own index.
Without versions, two releases write the same bytes. So the key ends in a number that names the client and its type of record, and a query on such an index conflicts with all keys but its own.

**Test.** `a_query_conflicts_with_a_save_by_a_release_that_lacks_its_index`, and the test after it.

**Cost.** One conflict key for each save, and two ranges for each query in a transaction that writes. During a rollout, such a transaction loses to any save by the other release.
Without a version, it always loses to any other client's save in that store.

**The layers of protocol 11** write no such key, and all that they do write, this release's saves must write too. But each of their saves adds to the counter of changes, with a write conflict.
This release adds to it without one, and a query has a read conflict on it. So that `usage` of either release still conflicts with every save, each has a write conflict on the counter of bytes.
The test is `a_query_conflicts_with_a_save_by_the_layers_of_an_earlier_protocol`, and the mutant `layers-query-misses-old-saves`.

That costs a query one more conflict key. While programs of protocol 11 write a store, a transaction that queries it and writes could lose to each of their saves and deletes, whatever their indexes: [that has been narrowed](query-starves-beside-old-saves.md). Those conflicts and their test went with [protocol 13](../stop-and-restart.md#protocol-13), which no such program can reach.
