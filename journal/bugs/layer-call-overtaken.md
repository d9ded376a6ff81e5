# layer-call-overtaken

**As it stands:** fixed.

**How it showed.** A second reader of [index-stale-after-two-saves](index-stale-after-two-saves.md) staged three cases. Each needs a call of a layer that is still running when its transaction commits or is retried,
such as a task that was spawned with a clone of the transaction and outlives a sibling that failed.

- `join(queue.pop(&tx), tx.commit())`: both succeeded, and the item stayed in the queue, to be popped again.
- `on_error` on another thread, between a save's read and its writes: the writes went into the next attempt, which conflicted only with later commits. It committed a stale index entry.
- `commit` on another thread, in the middle of `exclusively`: half of the writes were committed.

**Cause.** `exclusively` kept out other layers, but not the end of the attempt. And nothing tied a layer's writes to the attempt of its reads: only a read that was still under way was cancelled.

**Fix.** A commit, a retry and a reset take the lock of the claims, and end their *epoch*. A layer takes the epoch before it reads, and checks it in the step that writes. If it has ended, the call fails with `Cancelled`.

**Tests.** `a_pop_or_a_save_that_the_commit_overtakes_fails`, `a_save_does_not_write_into_an_attempt_that_began_after_its_read` and `a_commit_or_a_retry_on_another_thread_does_not_split_a_layers_writes`. Each failed before.

**Why the tests missed it.** They awaited every call before the commit, on one thread.

**Cost.** One more lock for each commit, and two for each save, not measured. A store that implements the layers' `Transaction` must call `Claims::on_commit` and `Claims::on_new_attempt`.

**Found by a second reader.** `MemoryStore` still discarded an attempt before it took the lock of the claims, so a retry on another thread kept the second half of a layer's writes.
`a_retry_on_another_thread_does_not_split_a_layers_writes` failed before. By reading, the real client always locks the claims before the state, and no layer calls the application's code inside `exclusively`.
