# old-log-believed

**As it stands:** fixed. A forced recovery could drop acknowledged commits on the word of a log that still ran 3cd6cf4.

**How it showed.** By reading, as the last of the ways in [force-recover-refuses](force-recover-refuses.md). It was later shown with the real 3cd6cf4, and so was the fix: r14 in [the verdicts](../../docs/verdicts.md).

**Cause.** That release answers "missing" also for a batch that its disk cannot read just now. If it was the last log of its team, the controller ended the history before that batch.

**Fix.** Before it ends a history at a gap, the controller looks at the release of each log that may have the batch. While one is too old to tell the two apart, the recovery waits, and `status` asks for that node to be upgraded.
A log of 3cd6cf4 does not start with a block that it cannot read, so its seal reply is never too short for that reason.

**Test.** `a_forced_recovery_drops_nothing_on_the_word_of_a_log_of_the_release_before` failed before, and the mutant is `history-old-log-is-believed`. The simulator's old nodes are this code with the old protocol,
so there the log really lacks the batch, and the story shows only that it is not believed.

**Cost.** In mid-upgrade, a forced recovery past a real gap needs that one node upgraded first. A controller that itself runs 3cd6cf4 has none of these checks.

**Second reader,** by reading only. Nothing was found. A log that the roster does not know counts as old, which errs toward waiting.
