# discard-on-word-of-memory

**As it stands:** fixed. The second reader of [second-stores-not-repaired](second-stores-not-repaired.md) found it.

**How it showed.** On real processes, all three nodes of a small cluster started with six stores in quarantine and a blank one. All three discarded theirs within a second, long before a rebuild would have ended. No rows were lost in that run.

**Cause.** With little room or many stores, a node discards once two others have read its shards. A founder's blank store replays the logs from their start, and answers from memory.
Logs that have restarted serve what is below the trim point until they hear of it. So if the fresh stores could not write, the rows were soon on no disk.

**Fix.** A replica's word counts only if its durable position has passed the watermark at which the node began to serve its quarantined stores. That is above the trim point that the logs may have forgotten.

**Test.** `no_store_is_discarded_on_the_word_of_replicas_that_have_its_rows_only_in_memory` fails without it. It shows the discarding, not the trimming after it.

**Cost.** One more request for each digest. Such a discarding can come some ten seconds later, and waits for replicas that cannot write.

**Second reader,** by reading and by running the stories. An idle cluster still commits empty batches, so durable positions pass that watermark. A replica's word also waits while one of its own quarantined stores cannot open or write.
A range that a replica had just copied counted once it was written, which could be some seconds before it was synced.

**That rest** went with [the gate](../erasing.md), for which a replica calls a range sound only if its synced manifest has it. It stayed among the known issues by mistake.
