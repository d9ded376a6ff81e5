# crowded-machine

**As it stands:** fixed, once the cluster version is 10. A thousand processes on eight cores commit with the default settings, and commit again within a second of an overload.
Still open are nodes that cannot see that they share cores ([hidden-crowd](hidden-crowd.md)), and a few that get almost no processor time ([every-node-starved](every-node-starved.md)).

**How it showed.** 600 nodes on eight cores committed nothing for over a minute after a load had ended. Status said that three coordinators' data might be gone, while all five ran.

**Cause.** Three things fed each other. The figures are of 600 real nodes on eight cores of their own.

- The roles followed the number of nodes, as if each had a machine: 64 logs and 24 proxies. That took 6.5 cores at rest.
- The failure timeout followed the stalls of most nodes. Those mostly sleep, and stalled for 40 to 110 ms, while the coordinators stalled for 1 to 3.6 s. So it stayed at 250 to 500 ms.
- Whenever a controller was late, every node turned to every coordinator, with 2,400 dials a second. A coordinator got 6% of a core, and waited for the rest. There were 19 elections in two minutes, and 15 s without any controller.

And status took any coordinator that was 700 ms late for one that is gone.

**Fix.**

- Nodes report which cores they may run on, and no more than four for each core count towards the cluster's size ([`shape.rs`](../../crates/controller/src/shape.rs)).
- The norm is also taken over the coordinators alone, and over the pipeline alone.
- A crowd has a *core wait* of up to a second (since [replaced](../silence-and-load.md)). It is the least failure timeout, and it slows probes and spreads out what bystanders ask of the coordinators.
- Without a controller, all retries back off. A coordinator whose port takes a connection does not count as gone: status says that it runs, and `force-recover` refuses.

On eight cores, with 1,500 saves a second offered for 20 s:

| | nodes | ready after | cores at rest | elections, from the load on | longest gap after the load |
|---|---|---|---|---|---|
| retries back off | 600 | 35 s | 6.5 | 13 | 8.7 s |
| and fewer roles | 1,000 | 25 s | 2.6 | over 20, and the load never ended | 1.0 s |
| and the core wait, by the cores alone | 1,000 | 20 s | 2.3 | 0 | 0.8 s |
| and by the other signs too | 1,000 | 14 s | 2.0 | 0 | 0.2 s |
| the same, with 6,000 saves and 64 busy loops | 1,000 | 5 s | 0.9 | 12 | 0.3 s |
| as it stands, with slower probes and more time for the controller | 1,000 | 6 s | 1.4 | 0 | 0.2 s |

Each row is one run, and the machine's other cores were unevenly busy, which moves the times and the cores by a factor of two. Controllers were still lost for as long as the busy loops ran.

**Wrong guesses.** We thought that retries were the cause, but with only the back-off, 600 nodes may even have formed more slowly: in 9 s, in 35 s, and not within 40 s, where 3cd6cf4 took 5 and 9 s.
Five runs cannot tell, since one lost controller decides each, and 3cd6cf4 lost some too. The coordinators' norm alone comes too late, after the first storm: the story below still failed on one seed of twelve.

**Tests.** `staged/incidents/crowds.rs`, and one of the shape in `controller/tests.rs`. `commits_go_on_when_each_node_has_a_small_share_of_a_core` is now hidden-crowd's.
The simulator gives every process a core of its own, so nothing that one wastes is missed by another, and no test in the suite starts a real crowd.

**Cost.** A field each in heartbeats, their replies, and the answer to a node that seeks the controller. With over 25 nodes for each core, or for a while after other signs of a crowd,
a frozen sequencer takes 1 s to find, a frozen controller 2.5 s and a broken link 6 s. Packet loss takes far longer, and a bystander up to 3 s to find a new controller. With over 28 nodes and over four for each core, load adds no roles, though `configure` does.
After a long outage that ends without a recovery, a client of many proxies may wait 2 s more, and a node 4 s to read the shard map. To force a recovery without frozen coordinators, first kill them.

**Second reader.** Commits resumed in time on 154 seeds of `any_two_machines_of_a_crowd_may_have_bad_links_or_disks`, and on 200 of `--progress` with the core wait forced to a second. The crowd's story of few roles fails without the cap on the size, and also without the core wait.
One stalling coordinator beside a controller that lost power left the timeout as it was, among 100 nodes, on 84 seeds. By reading, it can raise the timeout to a second, if it wins the election while 64 nodes seek it. It then stays the controller while its stalls are shorter than that.
