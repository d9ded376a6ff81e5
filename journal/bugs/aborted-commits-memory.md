# aborted-commits-memory

**As it stands:** fixed. A batch gets room only for the transactions that commit.

**How it showed.** Commits of 200 kB that conflicted, one after another, took nodes of 256 MiB to 714.

**Cause.** `log/staging.rs` reserved room for all of a batch's payloads, the aborted too. The batch kept that capacity until it was trimmed, and the cache counted only its length.

**Fix.** Reserve for the committed alone, for their mutations and their ids.

**Test.** `commits_that_lose_a_conflict`, on real processes. The simulator measures no memory, and the search for costly requests ends before 30 s of batches have piled up.

**Cost.** One more pass over a batch's transactions.

**Second reader.** Read that the room and the batch come from the same transactions, and ran the test again (36 MiB). Nothing was found.
