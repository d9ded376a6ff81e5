# recovery-keeps-grown-timeout

**As it stands:** fixed. After earlier stalls, two bad machines could stop commits for over ten seconds.

**Found by** the simulator: `--progress --seed 910301401` at f7c7f3d5, one of 2,000.

**Cause.** The stalls had made the failure timeout grow to 3 s. It shrinks once commits have not flowed for 3.6 s, but an attempt to recover kept the limit with which it had begun. Two controllers in turn waited that long for a new log with slow links.

**Fix.** The attempt's limit shrinks with the timeout.

**Test.** `a_recovery_does_not_wait_for_a_new_log_by_a_timeout_that_has_shrunk_since` plays ten seeds, of which three failed before. The seed of progress passed with the fix alone.
