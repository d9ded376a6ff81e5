# half-built-index-answers

**As it stands:** fixed. A query fails with `IndexNotBuilt` unless its index is complete. The sampling and the marks that are told of below have been [replaced](unversioned-index-misses-records.md).

**How it showed.** By reading: after a release added an index, `entries` gave only the records that had been saved or reindexed since.

**Fix.** A record's list of entries now begins with the versions of the indexes that its writer declared, and a counter for each version holds how many records have it. An index is built when its counter equals the number of records.
The query reads the counters beside the index. A save reads nothing more, and adds to them only when it creates, deletes or converts a record. Where the counter proves nothing, as for records of 7f152596, the query compares
records with the present definitions (`layers/src/records/index_state.rs`). A list without the new item is read as before.

The comparison follows the change log, and the client remembers how far it got, so each record is paid for once. `reindex` marks the store while it runs, and each index that it finds outdated.
Where a comparison has passed over records, those marks decide for an index without a version. With no mark, it answers.

Reads and rows of a query with one result, on an index without a version, in `a_client_compares_a_record_with_an_index_only_once`:

| | 1,000 records | 3,000 records, 3 MB |
|---|---|---|
| 7f152596 | 1 read, 1 row | the same |
| the first fix, every time (from its code) | 3 reads, 1,004 rows, 2 round trips | 36 reads, 68 rows, 2 round trips |
| a client's first query | 4 reads, 1,020 rows, 2 round trips | 1,303 reads, 2,596 rows |
| its later queries | 3 reads, 4 rows, 1 round trip | the same |
| after one save | 4 reads, 6 rows, 2 round trips | the same |

Quillbox declares versions. Its save, sync and list take the round trips of 7f152596. A list reads one more range, beside the first. Creating or deleting a note adds to three more counters, and an edit to none: 13.34 mutations for a save on average, against 12.91 without versions.

| not taken | why |
|---|---|
| A row for each index, "building" or "built" | Every save would have to read it, to notice that its own release is older. Parallel builders would have to agree on who sets it |
| Versions that every program must declare | Programs and large stores of 7f152596 would stop working |
| Counting the records that have an entry | A record without tags has none either, so a sparse index never looks built |
| A fresh sample of both ends of the change log in each query, the first fix | Every query paid. It refused a complete, sparse index for ever, and missed a build in the middle of the log |
| One verdict for each client, never revised | It saves the round trip after a change, but misses every later save by an older release |
| Refusing every index while `reindex` runs | A program that reindexes at each start would lose its complete indexes meanwhile |
| A hash of the executable as the version | Each deployment would unbuild every index |

**Tests.** `a_query_on_an_index_that_is_half_built_fails`, for small and large stores, with and without versions, and the cases after it. They run in memory and on the client.

**What no check can do.** Without a version, an old release that saves a record writes the same bytes as a new release whose index has no entry for it. Take a complete index, and any record without an entry that a check has not read.
Had the old release saved other text there, which belongs in the index, all that the check read would be the same. So a check that is sure reads every such record, and one that reads less must either answer or refuse a complete index.
A small store is read whole, and the answer is exact. In a large one:

- From the first step of `reindex` to its last, an added index is refused, unless a current record with an entry is older than all that were passed over. Then, if releases only move forward, all those are from a release that has the index.
  The price is that a complete index with no entry among the oldest records is refused for that time too.
- A changed index is refused from before `reindex` alters it, or from when either it or a query meets an outdated record.
- Before that, an index answers unless a compared record is outdated.

Nor does a query conflict with a concurrent save by a release that lacks the index, since that writes nothing in it.
