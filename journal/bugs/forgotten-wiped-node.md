# forgotten-wiped-node

**As it stands:** open. A wiped node that the cluster has forgotten, and whose cluster file names only dead nodes, never joins.

**Found by** reading: see [the leads](../leads.md).

**Why no fix is possible with cluster files alone.** The node has no live address to ask, and no live node has its address. So no message can pass between them. It needs a newer cluster file, or a service for discovery, which Ledgerline does not have.

**Test.** `a_wiped_node_is_found_although_its_cluster_file_names_only_dead_machines` has the case in which the cluster still remembers it.
