# retry-loop-applies-twice

**As it stands:** fixed. A client that was cut off for 50 s with a commit in flight made one payment twice.

**Found by** an independent check of clients' records against the promises.

**How it showed.** The commit landed, and its answer was lost. When the client came back, the logs had forgotten it, so it got 1021, and the binding's own loop ran it again.

**Cause.** `on_error` retried `CommitForgotten`, as FoundationDB's retries 1021. The C API and the layers' `Store::transact` both rest on it.

**Fix.** `on_error` retries only what is known not to have committed. The error's number is 1022 under any options. Refusing 1021 in `on_error` alone would not do, since a loop may ask the predicate `RETRYABLE` and begin a new transaction.
`MAYBE_COMMITTED` holds for 1022, so that no program takes it for a refusal. `Store::retry` stops at an unknown outcome on any store. The workloads, whose models allow for a repeat, ask for one by `retry_at_least_once`.

**Test.** `a_loop_that_is_written_by_hand_does_not_repeat_a_forgotten_commit`, `the_retry_loop_does_not_repeat_a_commit_whose_outcome_is_unknown`, and through the Python binding `a_forgotten_commit_is_not_retried_under_any_option`.

**Cost.** Such a program gets an error where it got a retry. `on_error` still retries a 1021 that the program raises itself.
