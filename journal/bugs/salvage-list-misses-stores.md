# salvage-list-misses-stores

**As it stands:** fixed. Without a controller, `salvage list` said that no store was set aside.

**Found by** an independent test of the operator's tools.

**Cause.** It took the one node that answered for the whole cluster.

**Fix.** It prints what it has found, and then fails if there is no controller, or if some node that is not safe to remove could not be asked.

**Test.** `a_list_of_stores_set_aside_fails_unless_every_node_was_asked`.
