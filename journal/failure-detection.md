# Failure detection

**As it stands:** the controller judges a node by what its peers observe: they probe each other in both directions, and it blames the fewest machines that
explain the broken links. It resigns when another coordinator reaches more. Coordinators are replaced, but only an operator makes them fewer. The failure
timeout follows what most machines do, and [only the present](bugs/grown-timeout.md) while commits are stuck. [A busy peer has not failed](bugs/slow-resolver-loop.md). Packet loss is read from TCP's own counters.
A slow log is a problem like any other, but one of four is left alone for 30 s.
[The rules](../docs/failure-detection.md) fit on a page.

## The problem

At 1aea678, one machine could stop the cluster for good, in four ways. Each is now a story in `staged/progress.rs`, and all of those failed at a3be629.

| what happened | why |
|---|---|
| A node that could dial but not be dialled got roles and a coordinator's seat | Heartbeats go one way, and links were tested only after a failure |
| A controller that lost two links evicted those two healthy coordinators, and then died | It believed its own view, and the set could shrink |
| A controller cut off from a team of logs waited for ever | It resigned only on losing a majority of coordinators |
| With never more than two of five down, nothing committed | The set had shrunk to four, and would not grow while any member was down |

The simulator had seen none of this. Its cuts all ended within seconds, and its operator declared machines lost whenever status named one.
So we wrote the promise down, and a story that attacks it with no operator. The old code failed 7 of its first 300 seeds.

## What was tried

**Shrinking the coordinators, but growing back at once,** would have cured the fourth row and not the second: a wrong controller can still evict the right machines.
Five seats on five machines leave a majority whoever is wrong. The price is that a dead machine keeps its seat on a cluster of five, so a power cut then needs `declare-lost`.

**Blaming the machine with most broken links** fails when two bad machines are each cut from one good one, and from one more each: the good one has as many as they.
To blame it leaves two machines. So the cover is exact up to two, and greedy beyond.

**Counting false alarms** made the timeout double, and needed reviews, famines and sitting still to keep it from looping ([starvation.md](starvation.md)). Two famines in 2,000 still failed.
Now each node reports its second longest stall of the last minute, and the timeout is three times what a majority stay within. Two bad machines cannot move that, a benchmark that freezes one
node after another does not either, and a new controller needs no history. Seeds 601 and 670 pass. Multiples of the timeout count the allowance once, or four waits of 3 s would break the promise.

**Packet loss from round-trip times** (5cbae54) was a wrong guess. A probe that took 150 to 700 ms counted as a retransmission. That passed in the simulator, where every loss costs 200 ms.
On real sockets it named the machine, and then lost sight of it, so that its roles came back. We think that a connection with other traffic repairs a loss too quickly, and
that probing faster adds such traffic. It also took stalls for loss, which gave famines of up to 42 recoveries until it had two more guards. On 120 one-core machines under a bulk load it caused 17 recoveries in 27 s. Each probe now carries `TCP_INFO`'s counts from both ends.

12 nodes 1 ms apart, 3,000 saves a second, 3% loss each way on one node for 25 s, on a machine with a load average near 100. One run each, with status asked about 210 times:

| lossy node | by round-trip times: named after, answers that lost it again, recoveries | by TCP's counts |
|---|---|---|
| sequencer | 1.6 s, 137, 2 | 1.3 s, 0, 1 |
| log | 2.9 s, 48, 2 | 0.9 s, 0, 1 |
| controller, with a log | 3.8 s, 117, 1 | 1.3 s, 0, 1 |
| storage | 7.9 s, 0, 0 | 5.4 s, 0, 0 |

**A handicap that a controller gave itself on resigning** did nothing against one in a crash loop, which forgot it, and won 79 elections in a row (seed 509). The voters now keep
the last two candidates waiting. **Charging every accuser** moved a healthy proxy to a worse node and back, which was a second recovery; now only a repeated accusation counts.
**Three seconds' grace for a somewhat slow log** never caught one, because a single good batch ends a streak, and was dropped.

## What it costs, and what became simpler

| | 1aea678 | now |
|---|---|---|
| evidence | heartbeats, roll call, complaints, slow logs, disk checks, stalls, trials, reviews of alarms | heartbeats, roll call, complaints, slow logs, disk checks, stalls, probes |
| history in the controller | false alarms, last alarm, probation by node with five charges | probation by machine with three charges |
| rules that damp | doubling of patience, patience by stalls, famine, sitting still, thriving successors, spares for slow logs | the norm, common slowness, rest after a recovery, spares for slow logs |
| rules for the controller's own faults | lost majority, starved, handicap | lost majority, slow, stuck, outdone, handicap, rotation |
| constants, and lines without tests | 52, and 1,627 | 66, and 2,240 |

So there are fewer ways to judge a node, but more code: the old design had nothing for partial cuts, packet loss or a bad controller. We switched off rules one at a time, on 150 seeds of the story or 8 hard famines.
Only the rest after a recovery was missed. We kept the others for cases that so few seeds do not reach: without the handicap, for one, a controller cut from the next two in line would pass the office round among
those three for ever. Probes add a fifth to the polls of a simulated run.

Gaps in commits at ecb5af0, with 16 nodes 1 ms apart, 5,000 saves a second, on the same crowded machine, once each:

| | killed | frozen |
|---|---|---|
| the sequencer | 21 ms | 278 ms |
| a log | 20 ms | 14 ms |
| the controller and the sequencer | | 361 ms |
| a log, and the sequencer beside the controller | | 418 ms |
| two logs | | 527 ms |

## A second pass: fewer recoveries, and fewer rules

On 120 noisy machines there were [eleven recoveries in 150 s](scale.md#a-fourth-attempt) with no fault. Six were for slow logs, one for packet loss, and one to place roles better.

**Slow logs.** A log was replaced after 0.8 s of lateness, a rule from when every commit waited for it. It came with three grades of harm, and three reasons for the controller to refuse. Now the sequencer keeps a
balance of late against punctual time for each log, and its heartbeat names those over a limit: 1.5 s while commits waited, or 30 s in all. From there it is a problem like any other, so `status` shows it. In the simulator, with one disk 50 ms slower,
no commit takes 25 ms. Two things went wrong on the way:

- One starved machine and two slow logs made "more than two slow machines", so nothing moved. Each kind of slowness is now counted by itself.
- A log that had lost its role had no problem any more, and got the role back from a starved machine 100 ms later. The verdict now lasts as long as the probation.

What is no longer promised: one slow log went in 0.9 s, and now goes after 30 s, or later if it is sometimes punctual. Meanwhile its team has no spare, so every commit feels a hiccup of another member.
And once three machines have had slow logs, none is replaced until their probations end, even if other machines are idle.

**Packet loss.** The old rule first picked the links that had lost 0.5%, and then counted their losses. On a quiet link one packet is over 0.5%, so a node with thirty peers could be convicted at a true rate of 0.2%. The share is now taken over all links but
the worst two, in each direction, and must be 1%. We tried to do without faster probing under load: a lossy log then kept its role for over 5 s in 4 of 12 seeds, because it dials nobody but by probes. So that stayed, but a node now sees the load
in its own packet counts, where the controller used to tell it. With probes 10 ms apart after a loss, 1 of 40 seeds was still too slow. They are now 5 ms apart, for one second and not five, which makes a stray loss cheaper too.

**Returns.** Machines that fail together come back one by one, and each was a recovery. A better placement now waits, for at most 4 s, while any node is up and not yet trusted.

| | 1aea678 | 57a806a | now |
|---|---|---|---|
| constants | 48 | 65 | 40 |
| kinds of evidence, as in the table above | 8 | 7 | 7 |

The constants are the `const` items outside tests for heartbeats, elections, resignation, probation, trials or probes, stalls, disks, complaints, slow logs, the timeout, and when to move roles. That is a little narrower than the 52 and 66 above.
About half of those that went were merged with another of the same meaning, and the rest left with their rules. **We wanted a third fewer than at 1aea678, and have a sixth fewer constants and about as many detectors.**
Gone are the grades of harm, the search for spares, the test of whether a slow log's link is lossy, the memory of accusations, the controller's measure of load, and the count of recoveries in vain, for which "no commit for a second" now stands.
New are the wait for returning machines, the fourth log that may stall, and the least age of a generation.

**A wrong simplification:** remembering stalls in two periods of 30 s, for six of 10. Machines that stall every twenty seconds then often had only one on record, the timeout fell, and seed 601 had 21 recoveries. The six are back.
While the timeout has grown, moves for a node's problem now also wait for the rest after a recovery: in seed 1105, stalls that passed for broken links made half of ten.

An idle log slept for up to a second between checks, and in 1 of 40 seeds was not found starved after ten stalls of 400 ms. Nodes with a role in the pipeline no longer sleep that long.

Gaps in commits at efaccf69, with 16 nodes 1 ms apart on 8 cores, 6,000 saves a second and data on tmpfs, once each:

| | gap | slowest save |
|---|---|---|
| a log killed; frozen; on a stalled disk | 24; 15; 24 ms | 45; 42; 77 ms |
| the sequencer killed; frozen | 23; 272 ms | 55; 349 ms |
| two logs frozen; the controller and the sequencer | 529; 574 ms | 646; 719 ms |

With 3% loss on one node, six of eight cases with a role had one recovery, and two had a second, perhaps the return from the case before. **Whether p99 comes back cannot be told on this test bed:** it stayed above twice its calm value for as long as the loss was set,
and did the same with a loss of 0.00001% and no recovery. We suspect the forwarders, which then read `/proc` every 50 ms.

**Not fixed, at 81a6c950.** In 2 of 40 seeds of its story, 3% loss costs three recoveries and not one. A silence, which we take for one packet lost several times in a row, passes for a dead node or a broken link before the loss has been found.
And in throttling seed 2248, one of 340, three machines that run a tenth of the time make 3 commits in three minutes, where 5 are demanded. It has only one recovery in that time, and we have not traced it.

We did not get to one kind of evidence. Complaints alone cannot see a frozen node that holds proxy, sequencer and resolver. Heartbeats alone cannot see a broken link between two other nodes.
Probes' round trips cannot tell a starved node from a saturated one, or from loss. Each of those is a story that would fail, but that is reasoned: we built none of them.
