# status-forgets-nodes

**As it stands:** fixed. Controllers keep a list of all nodes among the system keys (`controller/known_nodes.rs`).

**How it showed.** A dead machine without a role was forgotten in a power cut, and a dead node of a live machine at any change of controller. The old address of a node that had moved, and a machine that was declared lost, stayed `DOWN`.

**Cause.** The missing were passed from controller to controller in memory, one for each machine, and no member ever left the roster.

**Fix.** A node stays on the list until another is heard at its address, its disk is heard at another, or it is silent while its machine is excluded or declared lost. Status lists by the same rule. Until a new controller has read the list, it
calls nothing healthy, and finalizes no upgrade.

**An option that lost.** To keep only the missing, in the cluster state, would miss the commonest case: a machine that dies in the power cut itself.

**Tests.** `status_remembers_*` and `status_forgets_*`, in `sim/src/staged/status.rs`.

**Cost.** A new stored format, `known-node`, and a commit whenever the list changes. A node that is stopped for good must now be given up, even if its machine stays: [the guide](../../docs/operations.md#shrink) says how.

**Second reader.** At first the list was kept only from cluster version 10 on: [status-at-version-9](status-at-version-9.md).
