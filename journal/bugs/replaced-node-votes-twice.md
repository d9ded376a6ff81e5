# replaced-node-votes-twice

**As it stands:** fixed. A machine that hung was replaced under its name and then woke. Both voted, and a partition lost acknowledged commits.

**Found by** an independent test of the core, on real processes. 252a0406 has the same rules.

**Cause.** A coordinator's seat belonged to an address. The empty disk caught up in the epoch in which the old boot still voted, so each could complete a majority.
And a node that had once reached itself at its address never looked again.

**Fix.**
- A member with another disk than it was appointed with is a *substitute*. Its vote counts only if all members vote that are not declared lost (`controller/paxos/votes.rs`).
- The controller then appoints a new epoch, in which the old machine is the substitute. Until then `status` shows a smaller margin.
- A node dials its own address afresh every three seconds, and stops if another answers.

**Options.** Letting each acceptor record every seat's latest boot would also cover a replacement that runs on a *copy* of the old disk. But a late question from a dead boot would then unseat a live one, which needs a mechanism of its own.

**Cost.** One election after a coordinator's disk is replaced, and a connection every three seconds on each node.

**Later.** [restored-twin-votes-twice](restored-twin-votes-twice.md) added that mechanism.

**Tests.** `a_substitute_and_the_machine_that_it_replaced_cannot_both_complete_a_majority` and `a_coordinator_on_a_new_disk_adds_to_the_margin_only_in_a_new_epoch` failed without their parts of the fix.
`a_node_stops_once_its_address_leads_to_its_replacement` is on real processes. The mutant is `votes-count-substitutes`.
