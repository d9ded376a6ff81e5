# wait-gives-up

**As it stands:** fixed. The command prints the healthy answer that ended its wait.

**How it showed.** `status --wait --timeout 180s` failed after 3.5 s with "UNAVAILABLE", as a machine left probation.

**Cause.** After six healthy answers it asked once more, and went by that. The seventh could fall into a recovery of a few milliseconds.

**Tests.** `a_wait_ends_with_the_last_of_its_healthy_answers`, and on real processes the scenario `waiting` of `scripts/check-promises`.

**Cost.** None.

**Second reader.** The test fails if the wait asks once more.
