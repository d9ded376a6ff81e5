# large-commit-narrow-network

**As it stands:** fixed from cluster version 10, so only after `upgrade finalize`. It is also in 3cd6cf4. No answer was wrong.

**How it showed.** Five real nodes, each in a network namespace behind a link of 100 Mbit/s, on a busy machine. One client committed 9.5 MB. In 25 s it made 14 attempts, none of which committed,
and there were 9 recoveries, most for "is stuck, as log". At 1 Gbit/s, three such commits took 0.6 s each, with no recovery. In the simulator, at 100 Mbit/s, one took nearly a minute.

**Cause.** At each step, whatever waited behind the commit's bytes was taken for a failure.

1. The client's ping waited behind its own commit. After 60 ms it resolved the commit, which aborts it, and sent it again.
2. The proxy needs 3 s to send the payload to four logs. Decisions, read versions and probes waited behind it, and heartbeats in the network's queues. The batch had its number already, so only a recovery could end the wait.
3. Beside small commits, the proxy first spent over a second on chunks that could not be in time.
4. A storage server found the entry late, and asked every log for it, on the connections that probes use.

**Fix.**

1. A commit of over 512 kB is in doubt only after half a second of silence.
2. Its payload goes in pieces of 64 kB, only as many at a time as meet no queue, and is ordered once three logs have it (`proxy/pieces.rs`). Until then nothing waits for it. When its transaction is too old, it is given up
   with that error and no recovery, unless two logs took it far more quickly than the rest: then the proxy complains of one.
3. The proxy gives up on chunks as soon as one takes a quarter of their time.
4. Cursors have connections of their own. A log announces a large entry by an empty reply, which 3cd6cf4 ignores, and the cursor asks no other log while it arrives, for up to 3 s.

**Wrong guesses.** That the sequencer's bound of 3 s was the whole cause: with pieces alone, the known test passed but the commit was still not served. Pieces of 128 kB made heartbeats late at 48 Mbit/s.

**Tests.** `a_large_commit_causes_no_recovery_on_a_narrow_network` failed before. The stories after it in `client_routes.rs` also demand that the commit is served, beside small ones too, that it is too old on a network
that is too narrow, and that links which trickle stop nothing.

**Cost.** One more request in protocol 10. Such a payload takes a few more round trips (four for 1 MB, seven for 10 MB) and two more copies, and a proxy sends one at a time to each log. The second reader has measured that, below.
A storage server has a second connection to a log that it also probes.

**What it does not cover.** A commit must reach its proxy and three logs within the five seconds of its read version, so 10 MB needs about 100 Mbit/s. If only the proxy's link is narrow, [it loses its role](large-commit-slow-proxy.md). Conflict ranges still go to the resolvers at once.
The shard moves that follow such a commit could make a heartbeat late: [copies-fill-narrow-link](copies-fill-narrow-link.md).

**Second reader.** We found no commit lost, doubled or applied in part. In 26 simulated runs on three to nine machines, some 8,000 commits of up to 3 MB were each read back amid resets, cuts, trickles, freezes and power cuts.
On real processes `huge`, `many-resolvers` and `loss` held, and so did large commits of both releases' clients at each step of an upgrade from 3cd6cf4. None of those had a narrow link. Many proxies at once still caused recoveries:
[payloads-overflow-logs](payloads-overflow-logs.md).

Five real nodes on eight cores, with disks in memory, two runs of 2 s each. So the figures are rough, and they include all other changes since 3cd6cf4:

| | 3cd6cf4 | with pieces |
|---|---|---|
| `bench bulk`, 200 MB, from start to end | 6.1 s, 6.1 s | 5.7 s, 5.8 s |
| commits of 600 kB a second, from eight clients | 294, 278 | 312, 307 |
| commits of 10 MB a second, from one client | 26, 26 | 16, 19 |
| their median time | 37 ms, 37 ms | 50 ms, 50 ms |
