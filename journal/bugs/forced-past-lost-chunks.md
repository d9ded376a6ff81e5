# forced-past-lost-chunks

**As it stands:** fixed. `force-recover` kept a commit that no store could apply, so it never ended, and no key could be read again. Nothing was erased.

**How it showed.** By reading, and then in the simulator. The furthest store was in the middle of a chunked commit. The last log had every batch from there on, but had skipped one with earlier chunks.

**Cause.** A forced recovery ends before the first batch after that store which no log has. But a store that has restarted also reads again the chunks from before its position.

**Fix.** It also ends before a commit whose chunks no log has (`last_readable`). As for any gap, each log must say itself that it lacks that batch, and one that only cannot read it is waited for.

**Test.** `a_forced_recovery_ends_before_a_commit_whose_first_chunks_no_log_has` fails without it, on five of five seeds. It forges the stores' positions. A first story that left them to chance did not show it.

**Cost.** That commit and all later ones are dropped, as the guide says of a commit that the last log has missed. No message or format changes.

**What it does not reach.** By reading: a commit above the highest watermark that any log knows. That takes a last log which both ends within a second of the store, and has a gap just before it.

**Second reader,** by running that story on 42 seeds, with one team or two. Nothing was dropped that could be kept: not if the first chunks were on bad sectors for a while, if the last log's reads failed,
if it or the other team came and went during the recovery, or if the stores had the commit. With the chunks gone, the commit was dropped whole, with the one after it.
Three seeds lost the last log just as the command began, and got no further. In the one that was traced, no new founding had begun.
