# hidden-crowd

**As it stands:** open. If over a hundred nodes each get a two-hundredth of a core, and cannot see that they share cores, commits may pause for over ten seconds. With smaller shares they may stop. No data is lost.

**How it showed.** It is what is left of [crowded-machine](crowded-machine.md) in the simulator, whose nodes report no cores, as under a quota or a hypervisor. The story failed on one seed in three, and now on about one in eighty.
We have not tried it on real processes.

**Cause.** Such nodes find out that they are a crowd only by losing controllers, and keep the roles of so many whole machines. In the failing seeds a controller was still too busy for its heartbeats and probes,
and elections and recoveries of several seconds each followed one another.

**What was tried.** With the core wait alone, 2 seeds of 148 failed. With twice that for the controller, and slower probes, 1 of 84. Leaving roles in place while three machines seem to have broken links made it 1 of 81, and was not kept.
To try next: fewer roles on the other signs of a crowd too, and none on a coordinator's node.

**Test.** `commits_go_on_when_each_node_has_a_small_share_of_a_core`, in `staged/incidents/crowds.rs`, is expected to fail. It goes on to smaller shares, so that it does not pass by chance.
So is `a_crowd_keeps_a_controller_whose_whole_process_waits_for_a_core`: such a controller sends no [beats](../silence-and-load.md), and is deposed unless the other coordinators are late too.

The guide now states [a minimum](every-node-starved.md), twenty times the share at which this begins.
