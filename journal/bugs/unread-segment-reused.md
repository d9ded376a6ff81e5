# unread-segment-reused

**As it stands:** fixed. It is what the fix of [unread-tail-dropped](unread-tail-dropped.md) left. It lost acknowledged commits, and took faults on three logs of a team, one of them passing.

**How it showed.** By reading, and then in the simulator, with two log teams. Two logs of one were erased, and the third could not read its last segment at its start. A log of the other team had stayed up, and knew that those batches were committed.
So the recovery went on, and storage waited for them. But when the disk could read them again they were gone, and no shard was ever served again.

**Cause.** A segment was spent once all that *could be read* of it was trimmed. One with bad blocks was spared only until the log was recruited again, which says nothing of what it holds. Its file was then written over.

**Fix.** Such a segment stays until the trim point has passed the opening of a generation of this boot, and so everything that an earlier boot can have written (`Log::trim`).

**Wrong guess.** That a power cut of all machines would show it. Batches go in rounds of one for each team, and a disk knows only the watermark of the round before. So the first missing batch is always the damaged team's, and the recovery waits for it.

**Test.** `a_log_that_is_recruited_again_keeps_the_blocks_that_it_could_not_read` failed before, on six of six seeds. The mutant is `log-reuses-unread-segment`. The random runs damage two machines at most.

**Cost.** A segment of 32 MB is kept for longer, and for as long as its node is no log. Meanwhile that log calls every batch that it lacks unreadable, so a forced recovery may wait for it.

**Second reader.** Nothing found, by reading: the story was run, and no new one written. The trim point is the one that holds and chunked commits keep back. A failed attempt is never the current generation, and a relocated log keeps its old boot id,
so neither frees the segment. It gets no index, so each start scans it again. Only a scan marks a segment, so a start keeps one more as a rule. An ordinary recovery still waits only if three logs are blank or have bad blocks.
The search for more of the kind found [unread-identity-erases-store](unread-identity-erases-store.md).
Another reader has compiled the mutant, and its story fails on three of three seeds.
