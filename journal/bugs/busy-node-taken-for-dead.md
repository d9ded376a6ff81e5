# busy-node-taken-for-dead

**As it stands:** open. On overbooked cores, a sequencer or resolver that works on one of the largest commits can be taken for dead. That costs two recoveries, and no data.

**How it showed.** At 9d21692, with a load of 70 on 32 cores, in the scenarios `costly-check` and `many-resolvers`. Each time a node "is down or has restarted" during the largest commit, commits paused for 0.4 to 0.6 s,
and the roles returned two seconds later. Later runs at such loads passed.

**Cause,** by reasoning: we have no trace of the scheduler. A scheduler runs a process that mostly sleeps at once, and keeps one waiting that has used up its turn. So only the busy node stalls, and only once.
The failure timeout follows what most machines have had twice, and stays at 250 ms. To the controller the node looks just like a frozen one, which it promises to replace within 400 ms.
It is not [every-node-starved](every-node-starved.md) or [hidden-crowd](hidden-crowd.md), where all nodes stall.

**What a fix needs.** Something that answers for a node while its event loop waits for a core, and knows that it has not hung. Or a longer timeout while a large commit is under way, which a freeze at that moment would pay for. We tried neither.

**Test.** `a_large_commit_gets_no_node_taken_for_dead_on_overbooked_cores` is expected to fail, and did on 20 seeds of 20. Each node there waits for 400 ms after every 20 ms of work.

**Second reader.** The test also failed as expected on the seeds from 21 to 60. We checked nothing else.
