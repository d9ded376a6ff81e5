# half-built-index-answers

**As it stands:** fixed. A query fails with `IndexNotBuilt` unless its index is complete. For an index without a version, in a large store, the check is a sample: the last paragraph says why.

**How it showed.** By reading: after a release added an index, `entries` gave only the records that had been saved or reindexed since.

**Fix.** A record's list of entries now begins with the versions of the indexes that its writer declared, and a counter for each version holds how many records have it. An index is built when its counter equals the number of records.
The query reads the counters beside the index. A save reads nothing more, and adds to them only when it creates, deletes or converts a record. Where the counter proves nothing, as for records of 7f152596, the query compares
records with the present definitions (`layers/src/records/index_state.rs`). A list without the new item is read as before.

| not taken | why |
|---|---|
| A row for each index, "building" or "built" | Every save would have to read it, to notice that its own release is older. Parallel builders would have to agree on who sets it |
| Versions that every program must declare | Programs and large stores of 7f152596 would stop working |
| Counting the records that have an entry | A record without tags has none either, so a sparse index never looks built |
| A hash of the executable as the version | Each deployment would unbuild every index |

**Tests.** `a_query_on_an_index_that_is_half_built_fails`, for small and large stores, with and without versions, and the three cases after it. They run in memory and on the client.

**What no check can do.** Without a version, an old release that saves a new record writes the same bytes as a new release whose index has no entry for it. Only evaluating that record tells them apart, so a query
that is sure must read every record. Up to 2,000 records and 1 MiB it does. Beyond that it reads the two ends of the change log, which is exact for an added index if releases only move forward.
Nor does a query conflict with a concurrent save by a release that lacks the index, since that writes nothing in it.
