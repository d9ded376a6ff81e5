# grown-timeout-returns-at-once

**As it stands:** fixed. After earlier stalls, a second bad machine could get the grown failure timeout of 3 s only 0.6 s after commits had resumed from the first. No promise was broken.

**How it showed.** With [a founder's first write](blank-founder-outruns-its-volume.md), seed 1 of `a_recovery_does_not_wait_for_a_new_log_by_a_timeout_that_has_shrunk_since` took 5.8 s, for a bound of 5.
The controller, which was the sequencer too, froze, and was replaced in 1.3 s. The story's second machine froze 1.5 s later, and was given up after 3 s.

**Cause.** The timeout [follows the present](grown-timeout.md) while commits are stuck, and a new controller takes them for stuck. But one stretch of 0.6 s ended that, and the stalls of the last minute counted again.

**Wrong guess.** That the new controller kept the timeout which it had inherited. It worked the same one out for itself, from the nodes' reports. Its resignation cost nothing either: the verdict came 3.02 s after the freeze, as it would have without.

**Fix.** Stalls that are over count again only once commits have flowed for 3 s more (`controller/src/assessment.rs`). Where the timeout has not grown, nothing changes.

**Cost.** In those 3 s, a stall that most machines have not had in the last five seconds causes a recovery.

**Test.** `a_sequencer_that_freezes_just_after_an_election_does_not_get_the_grown_timeout`. On the seeds 0 to 199, the first story takes 3.06 to 3.82 s.
