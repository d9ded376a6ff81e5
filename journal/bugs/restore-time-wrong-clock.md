# restore-time-wrong-clock

**As it stands:** fixed. One slow clock of five made `restore --time` restore a moment after the mistake that it was to undo.

**Found by** an independent test that shifted the leader's clock. The guide had it as a limit.

**Cause.** The backup read only its leader's clock.

**Fix.** Before each reading, the leader asks the coordinators for their time. If most of the clocks that answer agree with each other and not with its own, it goes by theirs, and logs a warning (`backup/time_of_day.rs`).

**Test.** `a_time_is_exact_although_the_leaders_clock_is_wrong`, and the mutant `backup-trusts-its-clock`.

**Cost.** About twenty small requests a second while a backup runs. Where no majority agrees, or none answers within 100 ms, the leader's clock still counts.
