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
