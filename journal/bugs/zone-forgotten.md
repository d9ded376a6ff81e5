# zone-forgotten

**As it stands:** open. It needs a machine of which only some nodes name the zone. `vital_zones` allows for it.

**How it showed.** The node that named a machine's zone died, and the controller changed. The machine's other node then counted as a zone of its own, and became the third log of a team in its real zone.
The test is `a_machine_keeps_its_zone_while_the_node_that_names_it_is_down`, which is expected to fail.

**Cause.** The fix of [node-without-zone](node-without-zone.md) goes by the nodes that this controller has heard.

**What a fix needs.** The zone in the stored list of known nodes, which is a change of format. It has not been tried.
