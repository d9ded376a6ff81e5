# One reader of the logs

**As it stands:** storage, backup and change feeds all read the logs through `cursor::Cursor`. It asks a second member of a team
after 4 ms of silence about an entry that is known to exist, and backs off to 32 ms only when such hedges prove needless. Trimming is held
back by named holds, which are advice and never a promise.

## The problem

Reading "the committed mutations of these ranges, in order" takes four things: merging teams, surviving members, crossing generations
and reassembling chunked commits. All four were woven into storage's `Server`. Backup and change feeds need the same four.

And the hedging was made for teams in which a frozen log stopped commits anyway. It waited 15 ms, doubled with *every* recent hedge up to 480 ms,
and left a steadily slow member after 600 ms. Once commits go on without one member, readers must too.

## What was chosen, and against what

**Hedging.** Silence proves nothing in an idle cluster, so the timer starts when the entry is known to exist: a read is parked, or the next
team has sent a later batch. Only the *next* team is watched, since watching all would cost a poll for each team on every wait.

- *Measuring the round trip* to set the delay was considered. What matters is not the round trip but the spread between a log's
  delivery and a reader's request, and a needless hedge measures exactly that. So only needless ones lengthen the delay. A hedge that wins
  moves a subscription, and adds no lasting work.
- *Racing* cannot find a member that is steadily late: it has a round trip's head start for each entry. It is left outright instead.
- *Always subscribing to two members* would need no timer, and double the logs' largest cost.
- Each subscriber returns to its own random member after ten seconds, so hiccups do not herd them.

**Finding a version.** Logs are addressed by batch number. A new message, and an index in the log, would find a version in one round trip.
A galloping search with one-batch subscriptions needs neither, and takes about 2 log₂ *n* round trips, once for each connection.

**Holds** are versions in system keys, and bound only what logs may forget, not storage's trim point. A reader is told `Trimmed` by the logs
themselves, so a race between placing a hold and trimming costs an error and never a gap. That is why the distributor can simply poll.
Bytes would be the natural limit, but no one role knows them: age, free disk and the count of batches stand in.

**Change feeds are served by nodes,** not read from the logs by clients. Clients then know nothing of teams or generations, logs
trust only nodes, and a hostile reader is bounded by 64 feeds a node. The price is one more hop.

## Measured

`ledgerline-bench failover --rate 15000` at 256f550, with 16 nodes 1 ms apart and data on a memory file system; one run. Without a fault the slowest save took 89 ms.

| a log is | killed | frozen | on a stalled disk | cut off | losing 3% of its packets |
|---|---|---|---|---|---|
| slowest save | 81 ms | 72 | 64 | 122 | 262 |

The last two victims also held shards, so clients' own reads met the fault. The share that is the cursor's was not separated, and the old
hedging was not run on the new pipeline.
