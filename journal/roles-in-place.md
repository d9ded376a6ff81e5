# Roles stay in place

**As it stands:** a recovery moves only the roles that have failed. A cluster with twenty pipeline nodes or more has all its roles whether or not it has load. A proxy or resolver that fails is dismissed, with no recovery.

## The problem

[At full size](where-the-time-goes.md) there were 24 recoveries in 25 minutes, for two faults. Fifteen only rearranged roles, and a recovery for one machine moved 22 to 44 of them.
A quiet cluster gave up three quarters of its roles, and the next load had a median of 200 to 700 ms for 2 to 14 s.

## A recovery moves only what failed

Placement preferred nodes that had *some* role, least loaded first, and dealt the logs before the front. So one new node shifted most roles along, the sequencer always among them.
Every client and storage server then made new connections, and the resolvers' ranges were cut anew from partial reports.

The role that a node had is now the last key of its rank, after health, class and the number of its roles. It only breaks ties, so no placement gets a flaw by it, and no later recovery mends one.
A node with another role comes after a spare, or one failure would move two roles. A log's role includes its team, and a resolver's its range.

An earlier build of this rule ran on 38 pipeline and 12 storage VMs, with 10 proxies, 3 resolvers and 5 teams, and lost a proxy under load. It moved one role of 34, where 252a0406 moved 11 or 12.
Neither build's rate dipped, so that cluster was too small to show what the rule gains in time. That build exempted a lone front, which we found no need for.

## Counts by machines, not by load

| option | verdict |
|---|---|
| A quarter of the roles at rest, and all after 0.4 s of overload | What we had. Each surge and each pause took a recovery, the first at the worst moment |
| The same, but keeping roles for minutes | The first load after a cold start or a quiet night still meets a recovery |
| Counts by machines as a floor, with growth by load above it | At the peak, eight teams take 100 MB/s each, where 110 adds one. So overload would still bring recoveries, and use up the spares |
| **Counts by machines alone, from 20 pipeline nodes** | Chosen. Who keeps 80 machines for the pipeline wants them used. The price is a longer commit at low load |
| Counts by machines for all clusters | Sixteen nodes would lose their lone front, and pay two more round trips for each save |

The counts grow by the nodes that are well, and shrink only by those that are excluded or lost, with a tenth of slack. Nodes that a new controller has not heard yet count as present.
So neither a failure, nor an election, nor one machine's maintenance changes them. Nodes that share cores count by their share, so a large cluster on one host stays narrow.

Smaller clusters follow the load as before, since their proxies and resolvers change with no recovery. Their teams go by a peak that halves in ten minutes: a bulk load's pauses used to cost two recoveries each. [One that has spilled among the shards](stalls-beyond-memory.md#the-second-team) goes sooner.

Twelve resolvers that begin without load have even cuts of the key space, so one may get all the work. Ranges were cut anew only for a resolver that was 70% busy over 2.5 s, which no event loop reached on the VMs.
Now it is enough that a fifth of its time goes on more than its share, by its latest report.

## Dismissing a proxy

Nothing that has been ordered waits for a proxy, yet its death cost everybody a recovery. Now the cluster state names it as dismissed, and a spare in its place.
Its clients resolve their commits at once. That needs no new rule: a fence already refuses an attempt that arrives late, in the same generation as in the next.

| how others tell that a proxy is gone | verdict |
|---|---|
| It is no longer listed | A proxy that is given up for lack of load is not listed either, and still has commits under way. Fencing those would abort them for nothing. And the same process may be listed again |
| A number for each appointment | Lets a thawed node serve again, but does not tell a failure from a retirement either |
| **A list of dismissed processes** | Chosen. None gets a role again in that generation. Freezes use up the spares, and the recovery that then follows empties the list |

The list is stored, since two copies of one revision must be equal. That raised the formats `identity` and `register` to 9, and `overtaken` to 2.

Three things had relied on the recovery to end a wait for a proxy, and now end at its dismissal: a client that still reaches a proxy which is cut off, a relay, and the sequencer's loans of room.

A proxy's complaint does not say which end is at fault. If commits go on after it, the proxy is the cheaper one to replace. But idle batches commit even if no proxy reaches the sequencer, so a second proxy's complaint starts a recovery.
For the same reason, of the two ends of a broken link, one that has only a proxy is blamed first.

## Dismissing a resolver

Since no round waits for a resolver, the same list serves. A spare gets the same range, by the handover that changes of load use. The dead one's past map answers nothing, so reads that need it are too old.
A resolver is dismissed on a complaint if the sequencer makes it, if two nodes do, or if its heartbeat is late too. One proxy's word alone costs that proxy its role, which aborts fewer transactions.

In the simulator, with three resolvers, a commit waited at most 70 ms for a dead one, 0.6 s for a frozen or isolated one, and 1.1 s for one that only the proxies had lost.

On real processes, `ledgerline-bench failover --nodes 26 --pipeline-nodes 20 --unpinned --round-trip 0 --rate 500` killed and froze a proxy and a resolver with no recovery, and a log and the sequencer with one each.
The longest gap in commits was 65 ms for the first four, and every answer was right. The host was overloaded sevenfold, so that run says nothing more of time.

## Quick machines

At full size one resolver's host withheld half of its cores while 26 nodes were spare, and no rule found a problem there. Nodes now report the kernel's steal time, as a share of the time that they wanted.
From a quarter, a spare is last in line, and a resolver is handed over to a spare under a tenth. Logs and the sequencer stay, since they would take a recovery.

An idle VM may be denied little until it gets a role. So the sums fade by half only in a minute, and a machine's time under load outweighs its idle time for several.
**This has run only in the simulator,** where a process merely claims the share. Whether idle spares foretell their hosts is a question for separate machines.
