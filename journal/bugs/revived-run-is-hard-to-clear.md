# revived-run-is-hard-to-clear

**As it stands:** fixed. The nodes of a revived run can be emptied one at a time, and that run's clients are refused.

**Found by** an independent test of the fix of [retired-coordinators-revive](retired-coordinators-revive.md), on real processes.

**How it showed.** Each emptied node stopped again. A client that had begun in the revived run only timed out.

**Cause.** A stopped node refused requests, but its controller, coordinator and search for a controller went on, and told an empty node the revived state.
It showed clients the later state without a controller. They neither believed that nor asked its coordinators.

**Fix.** The stop ends every task in which the node speaks for its run (`Node::spawn_for_run`). A client that is shown a state which has overtaken its own asks that state's coordinators.
It is refused once three have refused it, and no node of its own run gives it a view (`client/src/cluster/views.rs`).

**Cost.** None. While every seed is a stopped node, `status` still gives only their report, which names the cluster's coordinators.

**Tests.** `the_nodes_of_a_revived_run_can_be_emptied_one_at_a_time` and `a_client_of_a_revived_run_is_refused_once_that_has_stopped`.
