# large-tail

**As it stands:** fixed. An old log sends 16 MiB of the tail at a time, and an attempt lasts as long as the new logs make progress.

**How it showed.** Each of several proxies had a commit of 9.5 MB waiting for the logs' disks when the logs were excluded, or two crashed. Nodes had 256 MiB.
Every attempt ended with "could not fetch a batch of the tail", 99 times in 40 s, and nothing committed.

**Cause.** The copies were bounded by count. A holder queued all its replies at once, passed the bound on its connections' memory, and hung up on the new logs.
They asked each holder only once, so the attempt failed, and the next began with nothing. The attempt's time limit also counted from its start, however much there was to copy.

**Fix** (`log/inherit.rs`, `controller/recovery.rs`).
- A holder counts the bytes that it is sending, and drops a request that would pass 16 MiB. There is no queue, so a request that is no longer wanted costs nothing.
- A new log asks again after 5 ms, for as long as its attempt may be chosen. It also takes a batch from an earlier attempt of the same recovery.
- The time limit counts from the last answer of any new log.
- A connection that fetches batches is among the last to be hung up on.

**Tests.** `small_nodes_hand_over_a_large_tail_when_their_logs_are_excluded` and `…_when_two_logs_crash` failed before. On twelve real processes, with the logs' syncs held up,
commits now resume with no failed fetch. The random runs missed it because their commits are small beside the 32 MiB bound. They now provoke the busy holder.

**Not chosen.** A queue at the holder: the requests of a failed attempt would stay ahead of the next one's. Sizes in the seal reply, with the controller scheduling the copies: a new message, and a second place that knows the holders' load.

**Cost.** No message changes, but a log of protocol version 9 asks only once, so holders drop requests only after `upgrade finalize`. A new log that hangs is noticed one time limit after the others have finished, not after they began.

**Found by a second reader.** An earlier attempt's batch need not be a copy. After `force-recover`, an attempt adds an empty batch that leaps the versions. If it then failed, and the next heard from a log with a longer tail,
a new log took that leap for the batch of the same number. Empty batches are no longer taken from an earlier attempt. `the_leap_of_a_failed_attempt_is_not_taken_for_a_batch_of_the_tail` failed before. It plays the controller's part itself: we did not stage the whole recovery.
