# forced-past-lost-chunks

**As it stands:** fixed. `force-recover` kept a commit that no store could apply, so it never ended, and no key could be read again. Nothing was erased. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** By reading, and then in the simulator. The furthest store was in the middle of a chunked commit. The last log had every batch from there on, but had skipped one with earlier chunks.

**Cause.** A forced recovery ends before the first batch after that store which no log has. But a store that has restarted also reads again the chunks from before its position.

**Fix.** It also ends before a commit whose chunks no log has (`last_readable`). As for any gap, each log must say itself that it lacks that batch, and one that only cannot read it is waited for.

**Test.** `a_forced_recovery_ends_before_a_commit_whose_first_chunks_no_log_has` fails without it, on five of five seeds. It forges the stores' positions. A first story that left them to chance did not show it.

**Cost.** That commit and all later ones are dropped, as the guide says of a commit that the last log has missed. No message or format changes.

**Above the watermark.** The first fix read only up to the highest watermark that any log knew. A commit in the tail after that still left every store stuck, if the last log ended just there and lacked its first chunks.
So the tail is read too, and is cut before such a commit. Running stores could not have saved it: all nodes restart for the new founding, and forget the chunks that they had.
`a_commit_above_the_last_watermark_is_dropped_if_its_first_chunks_are_lost` fails without that on five seeds of five, and `a_commit_above_the_last_watermark_is_kept_if_the_last_log_has_its_chunks` shows that no more is dropped.
By reading, if a log cannot read a batch of the tail itself, each attempt now takes about five seconds longer to find that out.

**What it does not reach.** By reading: a tail that cannot be read for those five seconds, but can be copied just after, is not checked. Nor is one that an earlier recovery has already taken over.
If such a tail also has a commit whose first chunks are lost, the stores wait before that commit. They erase nothing and answer nothing wrongly, but the cluster stays unavailable. That could be closed, and has not been.

**Second reader,** by running the first story on 42 seeds, with one team or two. Nothing was dropped that could be kept: not if the first chunks were on bad sectors for a while, if the last log's reads failed,
if it or the other team came and went during the recovery, or if the stores had the commit. With the chunks gone, the commit was dropped whole, with the one after it.
Three seeds lost the last log just as the command began, and got no further. In the one that was traced, no new founding had begun.

**Second reader** of the fix for the tail, by reading only. Nothing was found.
