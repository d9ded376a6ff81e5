# oldest-claims-keep-hot-key

**As it stands:** fixed. After each turn, another client that waits in that line goes next. Only its author has read the fix. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** [turn-idles-hot-key](turn-idles-hot-key.md) had foreseen it, and a second reader ran it in the simulator. One client kept three claims in the line at a key, each as the oldest of all, and wrote the key at once in each turn.
Another client had no commit there in 20 s, with the fixed schedule for slow turns or with the extensions before it. The attack has not been tried on real processes.

**Cause.** A line went by seniority alone, which is whatever the client says. A quick turn that ends in a write is free, so nothing is charged. An exclusive turn also refuses those who try without one.

**Fix.** When a turn ends, the oldest claim of another client in that line is *promoted* (`resolver/lines.rs`). It goes ahead of every age that a client can state, though behind those that have waited for the slow period.
It gets the same new rank in all its lines, so they keep one order, and there is no deadlock. No message or format changes.
A limit on the stated age was not tried: each of the others' turns would wait that long, and a long honest line would lose its order.

**Tests.** `claims_that_say_they_are_the_oldest_leave_others_turns_at_a_hot_key` and `hundreds_of_oldest_claims_at_one_key_or_two_leave_others_many_turns` fail without the fix, and pass on seeds 1 to 20.
A unit test has the order in two lines. The other stories of turns passed on seeds 1 to 12, and the scenario `hot` held in one run.

**Cost.** A client with many waiting transactions shares the turns evenly with one that has few, so its own wait up to twice as long. Each line keeps a second index of those who wait.
In `a_client_that_is_refused_turns_at_one_resolver_still_takes_them_at_another`, seeds 1 to 6 made 3,883 to 3,964 commits, against 3,907 to 3,965 before. The slowest took 0.28 to 0.61 s, against 0.36 to 0.57.

**Seen by reading, and not tried.** Two hostile clients can promote each other, and so keep out a third. A4 speaks of one.
A claim that has [lost its seniority](turn-idles-hot-key.md) is not promoted. Behind forged claims it waits until it gives up, and its client pays off the debt meanwhile.

**Second reader,** by reading, and by one run of the stories. No crash or deadlock was found. The first story is as strict as it was.
