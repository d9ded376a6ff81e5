# recovery-burst

**As it stands:** fixed. After four recoveries within ten seconds, each waits twice as long after the last, from 20 to 500 ms.

**How it showed.** In seed 2168 of `two_bad_machines`, a controller that could not be dialled saw only three machines, and recruited its own as a log every 3 ms.

**Cause.** Only optional recoveries had a least age for the generation. Failures and complaints were acted on at once, however many had just been.

**Fix.** `Controller::recovery_backoff` applies to every reason.

**Test.** `generations_that_fail_at_once_make_no_burst_of_recoveries` complains of each generation as it begins. It had 1,390 recoveries in 5 s, and allows 30. A pinned seed would
replay nothing after the next change. The checks of progress only time commits, and the burst ended within their limit.

`a_controller_that_cannot_be_dialled_makes_no_burst_of_recoveries` stages the real trigger, on 48 seeds: the controller's machine refuses new connections, and two others lose theirs.
Three seeds have the burst, with 338 to 422 recoveries in 5 s under the mutant `recovery-no-backoff`, and 10 with the fix. The story also fails if no seed has it.

**Cost.** A failure that follows many recoveries pauses commits for up to half a second more.

**Second reader.** The fix was read: at most 16 recoveries are remembered, so the doubling cannot overflow. Its story passes on the seeds 41 to 60 too.
