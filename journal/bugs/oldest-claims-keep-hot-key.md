# oldest-claims-keep-hot-key

**As it stands:** open. A hostile client can keep a hot key from all who read and write it, which breaks A4. No answer is wrong. It takes forged claims, which our client does not make.

**How it showed.** [turn-idles-hot-key](turn-idles-hot-key.md) had foreseen it, and a second reader ran it in the simulator. One client kept three claims in the line at a key, each as the oldest of all, and wrote the key at once in each turn.
Another client had no commit there in 20 s, with the fixed schedule for slow turns or with the extensions before it. It has not been tried on real processes.

**Cause.** A line goes by seniority, which is whatever the client says. A quick turn that ends in a write is free, so nothing is charged. An exclusive turn also refuses those who try without one.

**Test.** `claims_that_say_they_are_the_oldest_leave_others_turns_at_a_hot_key` is expected to fail.

**What a fix needs.** None was tried. A limit on the age that a claim may state would let others in after that time, but an honest line that is longer than a client waits would lose its order.
Lines would have to alternate between clients, and yet keep the one order that spares claims of several lines a deadlock.
