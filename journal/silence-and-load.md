# Silence and load

**As it stands:** a node is down when it is silent, and the verdict comes only as early as the wait would cost more ([`silence.rs`](../crates/controller/src/silence.rs)).
A thread sends beats while the event loop is overdue. Probes, votes and recoveries have connections that no role fills. Each observer adds its own lateness to its timeout.
This amends [failure-detection](failure-detection.md) and [judging-service](judging-service.md). None of it has run on separate machines yet.

## The problem

At full size, seven recoveries in 25 minutes blamed a machine to which nothing had been done. Load looked like failure in many ways, and each had its own excuse.
Yet real failures took too long: [two frozen logs stopped commits for 529 ms, and the controller with the sequencer for 574](failure-detection.md#a-second-pass-fewer-recoveries-and-fewer-rules).

| what was wrong | why | now |
|---|---|---|
| [A frozen proxy got a log blamed](check-first.md#on-separate-machines) | Traced by reading. Probes of the proxy failed after a second, a little before its heartbeat did. So there was a broken link between two nodes that were up, and of its ends the one with stalls was the more suspect | A link to a node that has been silent for half a second proves nothing. A proxy is dismissed before that anyway |
| Probes waited behind payloads | They used the roles' connection, and so needed a test of whether the peer was only busy | Only the packet of full size goes that way, and it may wait while requests get through |
| A noisy network set off up to 800 pings a second on each role holder, over a further mesh of connections | Any two probes that took three times their usual time cast doubt | The probe's own two round trips are the sample. Doubt takes lost packets on two links, and a probe that was held for a retransmission timeout |
| A recovery waited behind its own node's payloads | Likewise, and the controller timed pings to find that out | It uses the probes' connections, which are always open |
| The watchdog dialled only once its node was late | That is a TLS handshake at the worst moment | Its connections stand. Heartbeats bound the excuse, so its two budgets are gone |
| A crowd had a timeout of its own, from counts of cores, late controllers and seekers | All nodes turned to all coordinators when the controller was late | Only coordinators judge it quickly, and the winner tells the others |
| A new controller waited a second timeout for a node that had failed with the old one | Its roll call began at the election | Coordinators begin it when the controller is 50 ms overdue |
| From 64 nodes, storage noticed a frozen controller after up to two seconds | Its heartbeats are held for a second | The winner tells it |
| A hiccup of the controller's own network cost a resolver its role | Its process was punctual, so it took itself for well | An early verdict waits while most role holders have just been late |
| A resolver's successor waited for up to 350 ms more | The new map waited for a round, which no commit could begin. Then proxies waited to find the old resolver silent | The map begins a round, and a dismissed resolver is not asked |

## Options

**Beats all the time,** every 25 ms from 60 role holders, would be 2,400 packets a second and as many acknowledgements. At 30 µs each that is a seventh of a core, on a node that must be quick.
A punctual event loop already shows itself by its heartbeats, so beats are sent only in its place. By the same arithmetic the pings above took up to a sixth of a core on every role holder. Neither was measured.

**Counts of work waiting and done in each beat** were not built. A role's own counts cannot see that its requests never arrive, and the peer that waits has both numbers already: it complains only while its own work makes no progress.

**The observer's lateness alone,** in place of the timeout that follows most machines, was not tried. If each machine stalls once in twenty seconds, an observer needs a minute's memory, and then needs the same guard against stale memory as today.
It is used alone where the controller is judged, since an election moves no role. That replaced the rule that a grown timeout excuses one stall at a time.

**The sum of a probe's two round trips** as its time was a wrong guess: four legs through full queues passed for a retransmission, and a sound node was named lossy in one story of twenty. Each round trip is now timed by itself.

**A proxy at two timeouts** left a gap of 634 ms where a few clients all had a commit there. At one, each of 22 proxies on noisy hosts would use up a spare with any stall of 300 ms. It has one and a half.

**A node that runs a tenth of the time** hid half of its stalls, since a sleep of random length mostly ends late in one. After a long stall the next sleep is now short. Short sleeps throughout would convict machines whose hosts withhold time in small slices.

## Figures

In the simulator, with machines 1 ms apart and four clients that read and write, the stories in `failures/gaps.rs` hold the gap to 500 ms: for all pairs of five machines, and for six pairs of roles among seventy.
With neither beats nor the early roll call, five of those pairs took 514 to 624 ms.

On real processes with TLS, 120 nodes shared two cores of a host whose load was near 90. Each build ran once, beside the other.

| | before | now |
|---|---|---|
| to form, and the recoveries by 20 s later | 28 s, 7 | 10 s, 3 |
| to recover from a frozen controller and sequencer, and the recoveries that took | 2.1 s, 3 | 1.2 s, 1 |

Two of those three recoveries were still for broken links. The run does not tell the cheaper keys' part from the rest.

**A sequencer that runs a tenth of the time** goes within 1.5 s in the simulator. On that host the slowest commit beside one took 7.8 s before the short sleeps and 11 s with them, in a run where two other nodes were starved too. So no gain is shown on real processes.

| without tests or blank lines | before | now |
|---|---|---|
| lines | 3,717 | 3,689 |
| constants | 99 | 85 |

That counts `health/`, `links/`, the link test, the handshakes' excuse, membership, and the controller's roster, elections and verdicts. The plan was to delete 800 lines. About 700 went, and the quicker verdicts took most of that again.

## What is left

The test of a narrow link, the excuse for slow handshakes, the timing of logs and the rule for lost packets are still separate mechanisms. One measure of service time for all would lose what `status` can say of a node that has no role.
A controller whose whole process is held back is deposed even in a crowd, unless the other coordinators are late too.
