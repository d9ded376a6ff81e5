# busy-node-taken-for-dead

**As it stands:** partly fixed, by [a watchdog thread](../judging-service.md#the-watchdog). A node whose whole process is held back, as by a CPU quota, still counts as frozen.

**How it showed.** At 9d21692, with a load of 70 on 32 cores, in the scenarios `costly-check` and `many-resolvers`. Each time a node "is down or has restarted" during the largest commit, commits paused for 0.4 to 0.6 s,
and the roles returned two seconds later. Later runs at such loads passed.

**Cause,** by reasoning: we have no trace of the scheduler. A scheduler runs a process that mostly sleeps at once, and keeps one waiting that has used up its turn. So only the busy node stalls, and only once.
The failure timeout follows what most machines have had twice, and stays at 250 ms. To the controller the node looks just like a frozen one, which it promises to replace within 400 ms.
It is not [every-node-starved](every-node-starved.md) or [hidden-crowd](hidden-crowd.md), where all nodes stall.

**Not chosen.** A longer timeout while a large commit is under way, which a freeze at that moment would pay for.

**Tests.** In `a_large_commit_gets_no_node_taken_for_dead_on_overbooked_cores`, each event loop waits for 400 ms after every 20 ms of work. It failed on 60 seeds of 60 while that was a node's only thread.
`a_large_commit_gets_no_node_taken_for_dead_under_a_cpu_quota` holds back the whole process instead, and is expected to fail.
`an_event_loop_that_is_busy_for_most_of_a_second_costs_no_recovery_and_no_election` and `a_node_whose_event_loop_has_hung_is_replaced_within_two_seconds` have the two sides of the limit. The real thread has a test in `runtime/src/real/side_thread.rs`.
