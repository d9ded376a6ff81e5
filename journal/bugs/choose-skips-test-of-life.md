# choose-skips-test-of-life

**As it stands:** fixed. No plan that does without a machine can be carried out before the [test of life](../signs-of-life.md).

**How it showed.** Three of a superseded history's six nodes were frozen, two of them logs. `history choose --yes` went on without them, and declared those two lost. No row was lost in that run, but they might have known a later generation.

**Cause.** Each command had to call the test by itself, and `choose` and `read-out` asked only for a yes.

**Fix.** Plans run only as `Cleared`. A stopped history refuses its members' requests, so its absent nodes are taken from its cluster state and the seeds, and its other nodes witness over connections that name no founding.
A node that answers for another founding has left this one for good, and is not missed. Otherwise every `choose` would need `--assume-gone` for the machines that serve.

**Tests.** `a_history_is_neither_chosen_nor_read_out_while_one_of_its_nodes_is_frozen`, on real processes.

**Cost.** A silent seed must be named, even if it belongs to another history.

**Nodes that only store** are in no cluster state, and were at first not tested. Each node now answers a survey with the list of nodes that its store has on disk, which needs no running cluster. That list can be ten seconds old, and leaves out silent machines that were excluded or declared lost. `a_history_is_not_chosen_unasked_without_a_node_that_only_stores` failed before.
