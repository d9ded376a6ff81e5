# forced-failover-serves-nobody

**As it stands:** fixed. After `failover --force` past a lost witness, the new primary served nobody, and `status` called it healthy.

**Found by** an independent test of the standby, on real processes.

**How it showed.** Every transaction timed out, from two seconds after the command had succeeded.

**Cause.** The new primary kept a witness that could not confirm it, and the status knew nothing of the fence.

**Fix.** Such a failover drops the witness, and says so. The controller asks for a confirmation twice a second, and reports the cluster as unavailable without one.

**Test.** `a_failover_that_is_forced_past_a_lost_witness_gives_a_primary_that_serves` and `a_primary_that_nobody_confirms_says_that_it_is_unavailable`.

**Cost.** The witness must be named again at the next `attach`.
