# grown-timeout-returns-at-once

**As it stands:** open, by reading. After earlier stalls, a second bad machine can get the grown failure timeout of 3 s only 0.6 s after commits have resumed from the first. No promise is broken.

**Cause.** The timeout [follows the present](grown-timeout.md) only while commits are stuck. One short stretch of commits ends that, and the stalls of the last minute count again.

**Tried.** 4abbfc52 counted old stalls only after 3 s of commits. That [cost starved machines more recoveries](new-controller-forgets-flow.md), and is withdrawn.

**It has no test.** c6969f3a has a story, which demands a pause of under 2 s, and 90d2cada removed it with that rule. Bring it back as a known failure.
