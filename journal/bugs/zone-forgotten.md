# zone-forgotten

**As it stands:** fixed. The stored list of known nodes has the zone that each names, and a machine keeps it while that node is expected back.

**How it showed.** The node that named a machine's zone died, and the controller changed. The machine's other node then counted as a zone of its own, and became the third log of a team in its real zone.

**Cause.** The fix of [node-without-zone](node-without-zone.md) went by the nodes that this controller had heard.

**Fix.** `Roster::share_zone` also looks among the nodes that earlier controllers knew.

**Test.** `a_machine_keeps_its_zone_while_the_node_that_names_it_is_down`.

**Cost.** A field in the format `known-node`, which no release has written.

**Found later,** on real processes. The list can be read only while the cluster commits, so a new controller's first recovery still put three logs in one zone.
From cluster version 12, the cluster state has the zone of each machine on which only some nodes name it. The test is `a_new_controller_knows_the_zone_that_a_silent_node_has_named`.

**Second reader.** Found nothing more. This story and `no_zone_is_said_to_be_spare_that_may_have_a_machine_whose_zone_is_forgotten` passed on twenty seeds. By reading, a zone that a node names now goes before any in the list.
