# slow-resolver-loop

**As it stands:** fixed. A peer that keeps answering is taken for busy, and clients together take only a part of each round of a node's event loop.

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

**Many clients.** With that, eight clients still failed one seed in 400. The same load from 64 failed 16 seeds of 16, with 2 to 10 recoveries in 10 s, most because a node was taken for dead.
Each client had a time slice, but there was no bound on their sum. Tasks run in the order in which they woke, so each step of a heartbeat waited for one read of every busy client.
In the story that is 64 reads of 6 ms. A real node reads far faster, and ends a turn after 4 ms, but keeps that order: on tokio, beside 300 clients whose requests take 1 ms, a ping waited for 184 to 299 of them.

Now [all clients share a slice](../../crates/rpc/src/time_slice.rs) of 4 ms or 256 kB. Once it is used up, four clients are served in each round of the event loop, in a fair line.
Without TLS, a connection counts as a client's until it has made a request that only nodes make. No detector and no timeout has changed.

`a_resolver_that_is_behind_causes_no_recovery_on_five_machines` failed on every seed before. It plays seeds 1 to 400, with 64 clients and with eight, and all pass. That takes about 1,500 s of a core, in ten tests.
`rpc/tests/event_loop.rs` counts on the real event loop how many requests a ping waits for, with TLS's identities and without. Both failed before.

**Another wrong guess.** That the complaint came from the proxy's watch on its orders. The one on read versions has the same words.

**Cost.** One more connection from each node to the controller, and from the sequencer to each resolver, which a new sequencer must first dial.
A proxy complains of a sequencer that answers but commits nothing after 3 s, and not 1.5 s. The sequencer's own complaints come sooner.
A busy node goes once more round its event loop for each common slice. While its own tasks are busy too, clients get less of it than before.

**Second reader,** of the common slice. With the slice switched off, the story failed on each of four seeds tried. For a while it played only seeds 1 to 4, and then 1 to 14, which was
less strict than the search that it replaced. No way was found for one client to starve others: with TLS it has one place in the line, however many connections it has. Beside a task that never rests,
400 light clients took as many rounds with the slice as without.

Another second reader compared the ten tests with the search that they replace: they play the same 400 seeds, with the same two loads and checks.
