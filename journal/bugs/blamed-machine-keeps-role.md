# blamed-machine-keeps-role

**As it stands:** fixed. If as many proxies or resolvers were wanted as there were nodes, a machine that stopped every generation got its role again each time. Commits stayed stopped. No answer was wrong.

**How it showed.** Twice, in the simulator. On seed 279 at 2b590f4, a resolver that could not be dialled was replaced by itself twice a second.
In a story of [trickling-controller](trickling-controller.md), a proxy whose connections were full of old payloads accused one sound log after another.

**Cause.** Probation only put a machine last in line. The numbers of proxies and resolvers were cut down to the nodes that were fit, but by their problems, and neither fault is one: probes pass on connections that are open, and take a moving queue for a busy link.

**Fix.** A machine that has more blame than one failure gives does not count as fit (`placement.rs`). The accused has that after two failures in a row, and the accuser after four. So there are fewer of those roles until its probation ends.

**Tests.** `a_machine_that_cannot_be_dialled_is_no_resolver_although_all_are_wanted` failed before, on three of three seeds. `commits_resume_if_a_log_dies_while_the_controllers_links_are_full_of_payloads` did on one of its first 240.
The random runs seldom draw that many roles together with such a fault.

**Cost.** In such a cluster, fewer proxies and resolvers during the probation, and one more recovery at its end.

**Second reader.** By running: commits went on beside a machine that could not be dialled, while the others lost 1 to 8% of their packets, in 135 runs. On the one seed counted, there were up to 16 recoveries in half a minute, which was not compared with the code before.
By reading: the roles come back after each term, which doubles up to 64 seconds. A machine with a slow log or packet loss that is too common to avoid counts as fit, but ranks behind a blamed one, which could then keep its role. No run showed commits stopped by that. Overload was not tried.

**That remainder is fixed too.** A machine that keeps failing now ranks behind those whose slowness is too common to avoid. `a_machine_that_keeps_failing_is_worse_than_ones_that_are_as_slow_as_most` shows it.
