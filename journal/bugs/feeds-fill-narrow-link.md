# feeds-fill-narrow-link

**As it stands:** fixed. Logs and feeds keep only as much on its way as meets no long queue, and nobody leaves a reply that is arriving. Before, on links of about 10 Mbit/s, a feed that was megabytes behind hardly advanced, and sound nodes were taken for failed.

**How it showed.** In the simulator, once [log-copies-narrow-link](log-copies-narrow-link.md) was fixed and its test got as far as reading 20 MB of held rows at 12 Mbit/s. They had not come after 30 s. There was a recovery, and status called shards unavailable.
With no log lost and nothing to copy, three seeds of three failed too. At 100 Mbit/s all three passed. We have not seen it on real nodes.

**Cause,** by reading. A stream may have 2 MB on its way, and a megabyte in a queue delays heartbeats by 0.7 s on such a link. A cursor asks further logs when an entry is some milliseconds late, and a client leaves a node
that is silent for a second. What they abandon still fills the link.

**Fix.**

- A connection that carries a subscription or a feed is [paced](../../crates/rpc/src/pacing.rs). Its caller reports every 32 kB that it has read, and the callee keeps a window on its way.
  That begins at 64 kB, and follows the delay of the reports: it aims at 30 ms and a quarter more than the quickest. It counts bytes and not replies, since one entry can have 10 MB.
- The cursor of a feed or a backup asks another log only after 350 ms, and not while large replies arrive at 300 kB a second or more. A client stays with its node likewise.
- A node that waits for such an entry tells its client to stay.

No message has changed. A report is a credit under an id that no stream has, which older nodes ignore, and a node paces only callers that report. So with an older node or client at either end, things are as before.

**Wrong guess.** That the window could double whenever a report is prompt. It then overshoots to twice the delay that it aims at, and 2 seeds of 20 had a recovery.

**Tests.** `large_held_commits_are_copied_on_a_narrow_network` failed before, at its feed. `a_feed_that_catches_up_on_a_narrow_network_causes_no_recovery` reads 16 to 20 MB at 12 Mbit/s, in commits of three sizes, and passed 100 seeds of 100.
`rpc/tests/pacing.rs` checks on real sockets that neither end waits for ever for the other's report.

**Cost.** This is the path of every commit to storage. It gains a small frame for each 32 kB. After a second without large writes, a window needs a round trip for each doubling: seven for 10 MB.
Behind a queue that others keep full, or on a link that has suddenly become far slower, a connection carries only 64 kB in a round trip, until after five seconds it takes the delay for distance.
With several teams of logs, a feed now waits 350 ms for a frozen log, as it did with one.

**Second reader.** Both stories fail with the pacing and the wait for replies switched off. The fix had brought three bugs, now fixed. The tests are in `staged/incidents/paced_connections.rs` and `pacing.rs`.

- A client that followed a busy feed from its proxy's node could not commit 9.5 MB at 100 Mbit/s. Its reports waited behind the commit, the node's pongs waited for the reports, and the client took the node for silent.
  Now a callee stops pacing until the next report, once 64 kB of requests have come in its place.
- Only large writes are timed, so a window that small ones used was forgotten every second. At round trips of 100 and 200 ms, a feed of about 2 MB a second fell 6 and 12 s behind. Now it keeps twice what is on its way.
- On a long link whose delay varies, the window shrinks although there is no queue. Now a client that took over 30 ms to connect is not paced.
  To allow more delay on longer links instead caused recoveries on 3 to 5 narrow seeds of 20 to 40, since a connection that begins in a queue takes that for distance.

What remains: between nodes, or for a client whose link becomes long after it has connected, a delay that varies by over 30 ms keeps the window small. It slows a catch-up, and stops nothing.
A feed stays with a node that sends a large commit at 400 kB a second, for 24 s. Without the fix it took from 1 to over 45 s, if it began there. With two logs trickling, reads did not slow down.
Cuts, resets and freezes hung no stream. On real nodes, false reports and floods of tagged pings caused no panic and no recovery, and 600 MB loaded in 5.6 and 6.1 s, against 7.6 and 5.5.
`upgrade` held from 3cd6cf4, and from 9d21692 without the steps that need a new protocol version. So did `two-releases`.
