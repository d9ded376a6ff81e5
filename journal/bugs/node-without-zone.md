# node-without-zone

**As it stands:** fixed. The controller gives such a node the zone of its machine's other nodes.

**How it showed.** Machines got second nodes without `--zone`. Three logs, or three copies, were then in one zone, while status said that any zone could be lost.

**Cause.** Placement and `vital_zones` went by each node's own zone.

**Fix.** The roster fills the zone in (`Roster::share_zone`), and placement, the distributor and status all go by the roster. If a machine's nodes name different zones, status warns, and `vital_zones` takes the whole machine as lost with either.

**Test.** `a_node_without_a_zone_is_in_that_of_its_machine`. The simulator gives all nodes of a machine one zone.

**Cost.** None.

**Found by a second reader.** A new controller does not know a machine's zone while the node that names it is down. Three logs went into one zone, status called no zone vital, and destroying that zone
stopped the cluster. Now, while any node is unheard, `vital_zones` takes machines without a zone to be in each one. `no_zone_is_said_to_be_spare_that_may_have_a_machine_whose_zone_is_forgotten` failed before.
The logs were still placed so: [zone-forgotten](zone-forgotten.md).
