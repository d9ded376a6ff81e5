# third-bad-disk-in-catch-up

**As it stands:** fixed. A coordinator that catches up from all the others asks each of them twice.

**Found by** reasoning about [the model check](../model-check.md). It was never seen on real processes.

**How it shows.** A, B and C of five have chosen a cluster state. A and B restart with old disks, and A hears from B, D and E. B then catches up from C, D and E. Now C restarts with an old disk, and answers A.
A has heard from everybody, and votes without that state, although no three disks were ever bad at once. With D and E, it can choose another.

**Cause.** The rule counts on at most two bad disks among the answers, but those were of different moments.

**Fix.** Without a majority of voters, an answer counts only if the same boot had answered before this round began (`Acceptor::catch_up_if_confirmed`). So all those boots ran at one moment, at which one of them had the state.
The model goes on checking the rule without the second round, which allows every history that this does.

**Cost.** One more round trip after a power cut, and one more second if a member answers from another address.

**Test.** `a_third_old_disk_during_a_catch_up_loses_nothing_if_the_second_has_healed` plays that history. Its mutant is `recovery-catch-up-asks-once`.
