# Bytes first, order second, and one sync

**As it stands:** a proxy stages a payload in the memory of a team of four logs. The sequencer numbers it once three hold it, has it checked, and sends
the logs a small decision. Each makes the batch and syncs it, and three syncs commit it. No commit waits for another client's proxy, or for the slowest log.

## The problem

The first pipeline gave a batch its number before its work was done. The proxy then went to the resolvers, to all three logs of a team, and back to the sequencer.
Whatever has a number is waited for by all that follows, so every commit waited for every proxy, resolver and log. On loopback nobody is late, and it did 40,000 saves a second.
With a round trip of 1 ms it did 13,000 within a p99 of 25 ms. On 120 machines a save took 85 round trips, while the servers idled. A frozen log stopped all commits for half a second.

## The options

| | round trips + syncs | everybody waits for | |
|---|---|---|---|
| the first pipeline, with separate nodes | 5 + 1 | every proxy, resolver and log | 1aea678 |
| the same, without feedback in its pacing | 5 + 1 | the same | cd773d5; see [batching](batching.md) |
| number on arrival, and three logs of four | 3.5 + 1 | each proxy that holds a number | not built |
| payloads synced first, and decisions on separate order logs, as in Scalog | 3.5 + 2 | the sequencer, the third order log | not built |
| **payloads staged in memory, and synced with their decision** | 3.5 + 1 | the sequencer, each team's third log | de69ce2 |
| the same, without waiting for the logs' word | 3 + 1 | also each proxy's links to the logs | only where proxy and sequencer share a process |

We had planned the third and then the fourth. Working through the fourth showed that what frees the others from a proxy is that its bytes have *left* it, and not that they are on a disk.
If they only wait in memory, there is one sync and not two, and there are no order logs. Refused transactions and orphaned payloads never reach a disk, so nothing has to void or trim them.
What a log stores is the same numbered batch as before, so the disk format, the cursors and recovery barely change. The third option cannot hide a frozen proxy at all. So we built neither, and
have no figures for them.

The price is a fourth copy of the log's bytes, on the network and on disk, where synced payloads would need three. And commits wait for the slowest team's third log, and not for one third of five.

## The rules

| rule | model check | mutant |
|---|---|---|
| A commit needs three syncs | `TwoLogsCommit` | `commit-three-copies`, `commit-skipped-counts` |
| A recovery needs two logs of four that never restarted, or else all four | `OneLogIsWitness`, `RestartedLogIsWitness`, `BlankTeamIsWitness` | `recovery-witness-*` |
| A read version needs three logs' word | `TwoLogsConfirm` | `read-unconfirmed` |
| A log may skip a batch, but only whole, and not one that it has acknowledged | the action `Skip`, and batches that never arrive | `commit-without-payload` |
| A search for a commit does not pass over a skipped batch | | `unknown-gap-searched` |
| A payload is named by generation, proxy and sequence | | `commit-payload-named-by-proxy` |
| Only the decision commits a transaction | | `commit-aborted-kept`, `commit-refused-chunks` |
| A versionstamped key is checked wherever it could fall | | `commit-stamped-key-*` |
| A commit that was under way when its proxy failed is unknown | the fence's model | `unknown-is-refused` |

The rules with no model check are not about the order of events: a unit test or the simulator shows each. Waiting for three logs to hold a payload is no safety rule at all.

With teams of four, three of the models are too large for the suite, which runs them with three, and smaller ones with four. We ran one of those in full: read versions with two bad disks, 49 million states.

One rule went. A proxy used to answer its clients from its generation's end. It may now never hear its payload's number, so it says "unknown", and the client resolves the commit as it does when a proxy dies.

## What it measured

[docs/results.md](../docs/results.md) has the present figures. These were on the way, at de69ce2 or just after.

**Sixteen nodes, 1 ms, in memory**, one run each of 7 s, on an idle machine whose forwarders were 90% busy and made the round trip nearer 1.5 ms:

| save p50, p99 in ms; saves a CPU-second | at 15,000 a second | at 32,000 |
|---|---|---|
| 1aea678 | 28.4, 82; 2,490 | 43, 163; 3,790 |
| this, with rounds 1 ms apart | 13.1, 17.7; 2,150 | 18.5, 50; 3,060 |

**Twelve machines, 20,000 saves a second**, VMs about 2 ms apart. The hosts took up to a quarter of a machine's time, and that changed by the minute, so only neighbours compare:

| the median client's save p50, p99 | calm minutes | noisy minutes |
|---|---|---|
| 1aea678 | 22, 155 | 54, 241 |
| proxy and sequencer on one node, waiting for the logs' word | 37, 106 | |
| the same, not waiting | | 31, 105 |
| the sequencer alone, and two proxies | 27, 55 | 48, 114 |
| and four proxies | 24, 51 | |

The tail halves, and on a calm network the median does not. A small cluster of the old kind had its whole front on one node, so its commit took two round trips, and ours takes three and a half.
That is why a proxy in the sequencer's process does not wait for the logs' word. But that node was full at 20,000 saves a second, so from twelve nodes up the roles parted, until [we made it cheaper](one-node-orders.md).

With 3% packet loss for 6 s on a storage machine, a log or a proxy, p99 could not be told from the noise (80-140 ms). On the sequencer it rose to 600 ms, until a recovery moved it.

**On 120 machines it gained nothing:** 78 and 190 ms at 100,000 saves a second, against 75 and 166. [scale.md](scale.md#a-fourth-attempt) has the stages.
So what this design has earned is the tail on a quiet network, and failures of a log that nobody notices. It has not earned the median at scale, and a CPU-second does 8% fewer saves there, and a quarter fewer on sixteen nodes.

## Wrong guesses and mistakes

- **The sequencer left out a log whose connection had a megabyte unsent.** Where a proxy shares its node, that is also the proxy's connection, and a crowd of large commits caused recoveries.
  The sequencer's messages are small, so it now leaves out nobody. A proxy leaves out at most the fourth log.
- **A large commit whose delivery came late was refused as too old.** One stalled sync did that. The sequencer now drops the delivery, and the proxy sends the commit whole.
- **BBR.** The test machines use it, and we suspected its pacing. With Cubic, 13.08 and 18.4 ms; with BBR, 13.05 and 17.7. Nothing was kept.
- **A shorter retransmission timeout** is a socket option since Linux 6.15. We did not take it, since the probes for loss then went by that very timeout. They no longer do, so it is worth a try.
