# pause-makes-keeper-safe

**As it stands:** fixed. A pause of seconds made a machine with the only copy of some rows safe to remove.

**Found by** an independent test of the operator's tools.

**Cause.** Only nodes that were up counted as keeping rows set aside, or snapshots.

**Fix.** A silent node has what it last reported, until its machine is declared lost or the snapshot has ended. A node that is opening its store has not said yet, and so is not safe either. `exclude` names the silent node.

The controller keeps a list of those nodes among the system keys, for its successors (`controller/keepers.rs`). Until it has read the list, no machine is safe.

**Left.** The list is written within half a second of a node's report. If both the node and the controller fail before that, the entry is missing.

**Tests.** `a_new_controller_knows_what_a_silent_machine_keeps`, `a_silent_machine_keeps_its_rows_set_aside_until_it_is_declared_lost` and `a_silent_machine_keeps_its_snapshot_until_that_ends`.
