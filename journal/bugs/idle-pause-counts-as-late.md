# idle-pause-counts-as-late

**As it stands:** partly fixed. After a large commit on a narrow network, a sound log was replaced as slow.

**Found by** the simulator: seed 9069 of `what_follows_a_large_commit_never_causes_a_recovery_with_long_queues_on_later_seeds`.

**Cause.** The first late batch stood for the 250 ms of idleness before it, so 1.25 s of lateness passed for the 1.5 s that are tolerated. Why that log was late was not traced.

**Fix.** It stands only for its own time. A congestion that lasts longer can still cost a recovery.

**Test.** That seed fails without the fix and passes with it, on one build. `the_pause_before_a_first_late_batch_does_not_count_as_late` has the rule.
