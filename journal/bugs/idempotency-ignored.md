# idempotency-ignored

**As it stands:** fixed. With `AUTOMATIC_IDEMPOTENCY`, a commit that the cluster has forgotten fails with 1022, which `on_error` does not retry. That is now [so without the option](retry-loop-applies-twice.md).

**How it showed.** A Python program set the option, and 32 threads added to a counter through the standard retry loop. It was frozen for 75 s with commits in flight, and its proxy was killed.
The counter then stood at 8,265, after 8,262 acknowledged additions and no error.

**Cause.** The option was accepted and ignored, among the "things that we always do", since the client resolves every commit in doubt. But once the logs have been trimmed the answer is 1021, and the loop retries that.
By its source, FoundationDB 7.3.79 gives 1022 there (`determineCommitStatus`). A program that sets the option has no other guard against a repeat.

**Fix.** The option, and the database's default for it, turn 1021 into 1022 for every future of the attempt (`capi/src/attempt.rs`). The Rust client's `run` never retried it.

**Test.** `with_automatic_idempotency_a_forgotten_commit_is_not_retried`, which got 1021 and a retry before. The first case now ends with 32 errors, and a counter that is 32 ahead. The earlier test of the retry loop never cut its client off for long.

**Cost.** Such a program gets an error where it got a retry. That takes half a minute of being cut off, and on FoundationDB a week. No message or format changes.

**Second reader.** By reading only, found nothing. Set on a transaction, the option ends at `on_error`, like all but those that govern retries.
