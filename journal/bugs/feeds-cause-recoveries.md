# feeds-cause-recoveries

**As it stands:** fixed. Subscriptions take turns to send, and feeds and relays have connections of their own.

**How it showed.** A client opened its 64 feeds on each of five nodes, from before 5 MB of writes, twice a second. In ten seconds, 11 nodes were taken for dead, and there were 7 recoveries.

**Cause.** Each subscription put its window of 2 MB in the outbox at once. The log's node then hung up on the connection that held most, which also carried the other node's heartbeats and commits.

**Fix.**

- A subscription makes a reply only in its connection's turn, once the replies before it are nearly written (`Feed::turn`). Replies of over 32 kB, to all connections together, keep to a quarter
  of the intake's bound. That covers many storage servers that catch up from one log, too.
- Feeds, the backup's reader and relayed requests go over separate connections (`Rpc::separate`). So storage does not wait in the feeds' line, and a proxy that hangs up on a relay for its large commits ends nothing else.
- At the bound, any client that holds much goes before any node.
- A client pays in time for the feeds that it opens, what they send, and what they throw away (`pacing/feed_debts.rs`).

The last came from attacking the first three. With 320 *live* feeds over commits of 0.9 or 9.5 MB there was no recovery, but users kept only a half and a fifth of their commits.
Charging only for what was thrown away did not help, since live feeds take their turns and waste nothing. Nor did a debt with a cap, or 48 MB a second, which in the largest commits took most of a thread. At 24, users kept 95% and 98% over 15 s.

The separate connections brought a bug of their own: a peer that takes no *new* connections is well to the cluster, but could not be reached by a relay, a feed or the backup.
While the dial fails, those now use the node's usual connection (`a_node_that_can_open_no_new_connection_still_serves_a_feed`).

Not counting a node's unread replies at all would have left their memory without a bound.

**Tests.** `feeds_that_catch_up_cause_no_recovery` failed before. Now there is no recovery, users go from 997 commits a second to 989, and the largest node takes 151 MiB of 256.
The story `many_feeds_of_one_client_are_slowed_and_each_still_gets_every_commit` checks the rate.
The earlier test of many feeds had three nodes, and did not count recoveries.

**Cost.** A client with more than one feed on a node gets about 24 MB a second from it, and after 75 at once opens about five a second.
Up to three more connections from a node to another, while they are in use. A subscriber that does not read a reply of several megabytes can hold up large replies to others for 250 ms. Speed was not measured.

**Second reader.** Quiet feeds count as company. With 20 of them open on three nodes, one more feed of the same client caught up on 300 MB in 7 s, where 3cd6cf4 took 3, on a loaded machine. The quiet ones paused for up to 1.1 s, and all went on to the end.
So a reader that must follow more than that should have a certificate of its own.
