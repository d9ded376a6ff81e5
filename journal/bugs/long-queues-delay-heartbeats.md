# long-queues-delay-heartbeats

**As it stands:** fixed. What logs send to storage, a client's large commit, and copies of shards are all paced. Before, on a narrow network with long queues, a commit of megabytes could cause a needless recovery. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** In the simulator, on nine machines with links of 100 Mbit/s and a megabyte of buffer for each connection, once [copies-fill-narrow-link](copies-fill-narrow-link.md) was fixed.
A commit of 9.5 MB led to a recovery in 4 of 60 runs, and small commits waited for over 2 s in another. With buffers of 256 kB, 60 runs of 60 passed. We have not seen it on real nodes.

**Cause,** by reading three traces. Each sender is now paced by itself, but several can meet at one link, where a heartbeat waits behind a megabyte from each:
a proxy's chunks beside its pieces, a log's large entry for several storage servers, and one source's chunks for many destinations.

**Second reader,** by running. With a megabyte, three and five machines passed 160 runs of 160, so their stories now play both sizes. Nine machines failed 5 of 160.

**Since [small-commits-wait-for-large](small-commits-wait-for-large.md) was fixed,** 2 runs of 600 fail with a megabyte, where 3 of 100 did just before. In both, by their traces, one log sends the entry to three storage servers at once,
and is found far slower than its team. With 2 MB, 4 runs of 30 fail, against 5. With 4 MB the commit is not served within ten seconds, before or after.

**Fix.** Two senders were not paced at all. Logs now are, by the fix of [feeds-fill-narrow-link](feeds-fill-narrow-link.md), and a frozen subscriber holds up only its own connection.
With that, 4 MB of buffer still failed 40 seeds of 40: the client's own request filled the link of the proxy, whose node was taken for dead at each attempt. So a client [paces](../../crates/rpc/src/pacing.rs)
a commit of over 1 MB in the same way. It asks for reports by a ping with a tag. An older node answers with a plain pong, and then gets the commit as before.

**Not chosen.** One allowance for all that a node sends or asks for. Senders that each go by the delay meet at a link without knowing of each other. And a longer timeout, which every freeze would pay for.

**Test.** The stories `a_large_commit_causes_no_recovery_on_nine_machines_with_long_queues_of_…` play buffers of 1, 2 and 4 MB, and failed before. Each size passed 400 seeds of 400, half of them beside small commits.

**Cost.** A commit of 10 MB takes up to seven more round trips from the client. On four real nodes with TLS on loopback, those of `bench large` took 186 and 166 ms at the median,
against 175 and 149 before both fixes, on a loaded machine.

**Limits.** No connection is paced both ways, since each end's reports would wait behind its own window. So a commit is sent as before if the client has followed a feed over the same connection, and from a relay to the proxy.
Replies to reads are not paced either.

**Second reader of the fix.** The story fails without the pacing of logs, and without that of commits. It had left the seeds that first showed the bug, 600 to 1199. It plays them all again, with each size.

**Copies.** About one seed in a thousand still failed, such as 616. Its trace shows the resolver's node serving copies of shards to six others at once, and taken for dead. Each destination's [allowance](copies-fill-narrow-link.md) is 512 kB at least,
and none knows of the others. Now copies have connections of their own, which are paced like those of the logs. Over 100 seeds, the longest queue of any link fell from 263 ms to 135.
`what_follows_a_large_commit_never_causes_a_recovery_with_long_queues` and its twin play the seeds from 616 to 10,000.

That costs one more connection from a destination to each source, and a round trip for each doubling of its window. Where delays vary by over 30 ms, a source may send a destination only 64 kB in a round trip,
so repairs are slower there.

**Second reader of the copies' pacing.** We timed `exclude`, once for each figure unless there are two. No copy stalled. Only long links whose delay varies widely pay, and there the data is short of a copy for longer.

| | before | paced |
|---|---|---|
| real nodes on an overbooked machine, 300 MB to a new node | 213 and 195 MB/s | 231 and 158 MB/s |
| the same, with 1% of its packets lost | 181 MB/s | 217 MB/s |
| the same, at 200 Mbit/s | 24 MB/s | 24 MB/s |
| simulated, some 55 MB, round trips of 10 to 30 ms | 1.3 s | 1.3 s |
| round trips of 40 to 120 ms | 5.9 s | 6.6 s |
| round trips of 100 to 300 ms | 8.8 and 8.9 s | 31 and 39 s |
| 1% lost, and 10% | 2.6 s, 26 s | 2.0 s, 27 s |
| nodes that run for a third of their time | 2.5 s | 2.0 s |
| 10 Mbit/s, 20 MB | 9.3 s | 8.5 s |

With the real 3cd6cf4 as the sources it was 191 MB/s, and as the destination 215. Nodes of 256 MiB peaked at about 150, as before, and the destination had four more descriptors.
The stories play all the seeds that they did, and more. We did not play those up to 10,000.

**Long links.** On a long link the window grows by less than double, and shrinks when the delay varies. On real nodes 200 ms apart, `bench large` took 10 s and 2.5 attempts at the median, against 2.7 s before the fix.
In the simulator such commits never succeeded. Now a client that took over 30 ms to connect is not paced, and no commit is for more than 1.5 s. So those can still fill a long queue, as before.
The test is `the_largest_commits_of_a_distant_client_are_in_time`.
