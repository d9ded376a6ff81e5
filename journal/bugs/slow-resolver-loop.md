# slow-resolver-loop

**As it stands:** partly fixed. A peer that keeps answering is taken for busy. But where proxies share the resolvers' saturated nodes, there can still be a recovery every second or two.

**How it showed.** With two seconds of batches queued at a resolver, there were 8 recoveries in 10 s. Links of 100 Mbit/s that the load had filled caused recoveries too.

**Cause.** 5fc8bd6 had taught one detector that a queue is no failure. The others all took lateness for one: probes, heartbeats and requests to a log waited on the same connection as the
batches or payloads, and a proxy complained of any order that was 1.5 s old.

**Fix.**

- The sequencer has connections of its own to the resolvers, and heartbeats have their own too.
- A proxy complains of an order only if the watermark stands still.
- Other complaints wait, for up to 3 s, while the accused keeps answering earlier requests. The bound keeps a slow machine from breaking the promise of progress.
- A late probe breaks no link while the peer gets through newer and newer requests, and is prompt on another connection. Any sign of life would not do: a slow link is never silent either.

**Tests.** `staged/incidents/slow_resolvers.rs`, whose story of two seconds failed before, and `links_that_the_load_fills_are_no_failure`. The simulator's random runs charge nothing for work, so they have no queues.

**Wrong guess.** Excusing probes and orders was enough on twelve machines, but not where a resolver shares its node with a log, whose requests stood in the resolver's queue.

**Found later.** The story on seven machines still failed on 4 of the seeds 1 to 24, and a change to the client made seed 1 one of them: a resolver had checked no batch for a whole timeout.
Now signs of life on its connection, which a node gives while a large frame arrives, excuse it for up to 3 s too. All 24 pass. A resolver on a link that only trickles is accused that much later.

**Found by a second reader.** On five machines, where proxies share the resolvers' nodes, the story failed on one seed in ten with twice the load. A proxy's request for the watermark waited for over 3 s behind its own orders,
which were being answered all along. Three loops had each decided in their own way when a wait is too long. Now one does (`Complainer::watch_queue`): silence is a failure, a peer that answers is excused for 3 s,
and that time begins again whenever work gets done.

**What is left.** With that, the story passed 40 seeds of 40 on one build, and failed 3 of 44 on a later one. None of the reasons that were left in status was that complaint: one was a broken link, and one followed an election.
We think that a node's loop then takes so long for one turn that even a ping on a connection of its own is late. `a_resolver_that_is_behind_causes_no_recovery_on_five_machines` is expected to fail.

**It is worse than we first said.** With eight clients, later builds failed only one seed in 400. But the same load from 64 clients failed 16 seeds of 16, with 2 to 10 recoveries in 10 s, most because a node was taken for dead.
So did a resolver that is twice as slow, on 11 of 16. That fits the guess above, since each connection gets its read in one turn of the loop. The story's resolvers take in 10 MB a second, far less than real ones.
A fix would have to let heartbeats overtake the other tasks of a node, and has not been tried.

**Another wrong guess.** That the complaint came from the proxy's watch on its orders. The one on read versions has the same words.

**Cost.** One more connection from each node to the controller, and from the sequencer to each resolver, which a new sequencer must first dial.
A proxy complains of a sequencer that answers but commits nothing after 3 s, and not 1.5 s. The sequencer's own complaints come sooner.
