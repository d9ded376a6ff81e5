# crowded-machine

**As it stands:** open. The advice is fixed, and nodes no longer fill the cores by themselves during an outage. But a cluster whose nodes each get a sliver of a core still may not commit.

**How it showed.** 600 nodes on eight cores committed nothing for over a minute after a load had ended. Status said that three coordinators' data might be gone, while all five ran.

**Cause.** Measured on 150 real nodes with the coordinators and the sequencer frozen, a node without a role took 12 ms of processor a second, and 1.5 at rest. With 600 that alone is seven cores.

- Each node's own client, waiting to read the shard map, asked every proxy five times a second.
- A storage server that waited for a batch woke every 4 ms, even once it had asked every log.
- Each node dialled eight more role holders every second, and role holders probed at full speed with nobody to report to.

And status took any coordinator that was 700 ms late for one that is gone.

**Fixed.** All those retries back off, and probes slow down while many are unanswered. That node now takes 4.6 ms, and a proxy 24 where it took 60. A coordinator whose port takes a connection
does not count as gone: status says that it runs, and `force-recover` refuses.

**Still open.** The numbers of proxies and teams follow the number of nodes, as if each had a machine, so a thousand at rest take five cores. And the failure timeout follows the nodes' stalls, which
stay short for nodes that mostly sleep, while the busy ones are kept waiting for much longer. So controllers are deposed although they work. With the fixes, 600 nodes on eight cores that compilers
were also using did not form in two runs of two. We had no quiet cores to try, so **we do not know whether the case above now recovers**.

To try next: fewer roles while most machines are short of time, and a longer timeout once more controllers in a row have been lost than two bad machines can explain.

**Tests.** `staged/incidents/crowds.rs`. The story of the advice failed before. `nodes_do_less_without_a_controller_than_at_rest` guards the back-off: without it, nodes did nearly four times as much as at rest. `commits_go_on_when_each_node_has_a_small_share_of_a_core`
is expected to fail: since the fixes of the client's routes it fails on only three of the seeds 1 to 8, so it plays up to twenty. The simulator gives every process a core of its own, so nothing that one wastes is missed by another.

**Cost.** After a long outage, a client of many proxies that all return in the same generation may wait 2 s more, and a node that is no coordinator may take 50 ms for each role to find the controller.
To force a recovery without frozen coordinators, first kill them.

**Found by a second reader.** That story failed on seed 19, by 2%: each node's own client still asked every proxy every second or two. A read version of system priority now waits up to twice as long between tries, if there are several proxies, and nodes do about four fifths
of what they do at rest. So after a long outage that ends without a recovery, they may wait 4 s, and not 2, to read the shard map.
