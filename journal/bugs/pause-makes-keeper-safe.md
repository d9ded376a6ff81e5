# pause-makes-keeper-safe

**As it stands:** partly fixed. A pause of seconds made a machine with the only copy of some rows safe to remove.

**Found by** an independent test of the operator's tools.

**Cause.** Only nodes that were up counted as keeping rows set aside, or snapshots.

**Fix.** A silent node has what it last reported, until its machine is declared lost or the snapshot has ended. A node that is opening its store has not said yet, and so is not safe either. `exclude` names the silent node.

**Left.** The last report is in the controller's memory. If the controller changes while the node is silent, the machine is called safe.

**Tests.** `a_silent_machine_keeps_its_rows_set_aside_until_it_is_declared_lost` and `a_silent_machine_keeps_its_snapshot_until_that_ends`.
