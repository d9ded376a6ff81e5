# stopping-node-counted

**As it stands:** fixed. For the moment between a node's SIGTERM and its exit, `failures_survivable` and `vital_zones` still counted on it. That is a tenth of a second as a rule, and up to its time limit for handing over.

**How it showed.** On seed 1218 at ce14c02. Two of five coordinators were stopping, and status said that the cluster survived two failures. The simulator took it at its word, cut off a third, and commits stayed stopped.

**Cause.** The controller knew that they were leaving, and moved their roles. But only nodes that were down, late or had bad disks were left out of the margins.

**Fix.** A node that says that it is leaving does not count (`Controller::unknown`).

**Test.** `a_node_that_is_stopping_does_not_count` failed before. The random runs meet it only if their last fault is such a stop.

**Found later,** on real processes by the outside check. An idle node said so only with its next heartbeat, up to 90 ms after the signal, and it exits after 110 ms.
It now sends one at once, and the story allows 5 ms. What is left is the time that this heartbeat travels.

**Cost.** Status gives the lower margin that much sooner.

**Second reader,** by reading and by running the story. Nothing was found. It can only lower the margins, and each heartbeat says anew whether the node is leaving.

**Another reader,** by running on 20 seeds. One or two coordinators stopped at a random moment, which could include the controller. From 5 ms on, no status counted on them.

**The limit.** A node counts until its word that it is stopping has arrived: [dead-machine-counted](dead-machine-counted.md) has the proof.
