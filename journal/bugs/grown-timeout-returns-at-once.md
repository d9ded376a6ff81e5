# grown-timeout-returns-at-once

**As it stands:** open. After earlier stalls, a second bad machine can get the grown failure timeout of 3 s only 0.6 s after commits have resumed from the first. No promise is broken.

**Cause.** The timeout [follows the present](grown-timeout.md) only while commits are stuck. One short stretch of commits ends that, and the stalls of the last minute count again.

**Tried.** 4abbfc52 counted old stalls only after 3 s of commits. That [cost starved machines more recoveries](new-controller-forgets-flow.md), and is withdrawn.

**Test.** `a_sequencer_that_freezes_just_after_an_election_does_not_get_the_grown_timeout`, as a known failure.
