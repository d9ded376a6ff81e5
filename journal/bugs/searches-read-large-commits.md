# searches-read-large-commits

**As it stands:** fixed. Beside large commits, a commit in doubt could take half a minute to resolve, and then end with an unknown outcome (1021). No answer was wrong. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** On real processes, after a proxy had frozen, some writers of 9.9 MB ended 15 or 33 s late, and three commits ended as 1021 ([payloads-pass-budget](payloads-pass-budget.md)).
In new runs one commit took 38 s. Other runs timed the logs' searches, of which single ones took 7.5 s.

**Cause.** A search for an attempt's id looks at every batch since its read version. A log of 256 MiB caches less than one large commit, so it read all of those from its disk, for a few ids.
The client meanwhile asks one proxy after another, and each starts searches of its own, which are longer, since commits go on. They all take turns at the disk. After 30 s the batches are trimmed, and the outcome is forgotten.

**Fix.** [`recent_ids.rs`](../../crates/log/src/recent_ids.rs). When a committed batch leaves the cache, its ids stay in memory, in up to an eighth of the log's share. That is some 6,000 batches on a node of 256 MiB.
A search takes them from there, and reads the disk only for older ones. It still looks at every batch, and still stops at a gap.

**Test.** `commits_in_doubt_are_soon_resolved_beside_large_ones` failed before. It allows 5 s, and checks each outcome against the key. No test plays on until the outcome is forgotten.
On real processes, no search took a second in three runs with the fix. Without it, some took over 7 s in two runs of three.

**Cost.** No format or message changes. The cache of batches is up to an eighth smaller.

**After a restart, and in a flood.** A log that had restarted had no ids in memory, and a flood of small commits pushed them out within seconds. Every search then read the disk again.
Now a search keeps the ids of what it reads, and those of large batches have half of the room to themselves.
The tests are `a_log_that_has_restarted_reads_its_large_batches_for_one_search_only` and `a_flood_of_small_batches_leaves_the_ids_of_a_large_one`.

**What it does not cover.** The first search after a restart reads the disk, and so does any search for small batches whose ids did not fit. One that its client has given up still runs to its end.

**Second reader.** No wrong answer was found. Ids are kept only of a batch that is durable and committed, under its generation and number, and a batch whose ids are missing is read as before.
With the caches turned off, 400 seeds and 40 wide ones passed, and each of 60,500 uses of kept ids matched the batch on disk. In 243 more the disk no longer had the batch, and the ids answered alone.
The ids never passed their eighth, by the log's own count. They are not given up for staged payloads or kept runs, so while those fill the share, the log passes it by up to that eighth.

The story above passed on three seeds with every kept list of ids emptied, which is a wrong answer. `a_search_tells_which_commits_happened_after_their_batches_have_left_the_cache` now fails then, and the mutant `log-keeps-no-ids` makes that change.

**Undone.** With searches that ignore the kept ids, `commits_in_doubt_are_soon_resolved_beside_large_ones`, as it now is, failed on each of seeds 1 to 3: a commit was not resolved within 5 s.
