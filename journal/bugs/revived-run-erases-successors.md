# revived-run-erases-successors

**As it stands:** fixed. A node could read the shard map of a [revived run](retired-coordinators-revive.md), find no shard of theirs, and erase the cluster's only copies.

**Found by** `a_revived_controller_does_not_turn_away_its_successors_as_they_boot_one_by_one`, once [roles stayed in place](../roles-in-place.md). The bug is older.

**Cause.** A booting node's client went by the cluster state on its disk. That named as proxy the one machine that both runs had, which was the revived run's proxy too. A request named only its generation's ordinal, so it was served.
The revived run's owners then vouched for the rows, and the gate let them go.

**Fix.** Storage reads its first assignment only once a controller has admitted the node. A controller of another run refuses it.
Such a node also erased its copies of snapshots, of which the other run has no record. It now believes that one has ended only while it has a controller.

**Cost.** A node that restarts while no controller can be elected serves what it has, but neither copies nor drops a shard until there is one.

**Nodes that keep running,** quarantined stores and applications could be misled likewise. So every request to a proxy now names its sender's run, and a proxy of any other refuses it. That alone stops the bug, but the two rules above stay, since an erasure cannot be undone.

**Tests.** That story, and `a_node_that_boots_beside_another_run_erases_no_shard_and_no_snapshot`, which stages it on every seed.
`a_node_that_no_controller_has_admitted_erases_no_shard_and_no_snapshot` catches the mutants `run-revived-assigns` and `run-revived-ends-snapshots`. A store in quarantine does not wait for a controller.
For the check at the proxy there are `a_revived_run_gives_no_read_version_to_one_who_knows_the_later_run` and `run-revived-serves-successors`.
