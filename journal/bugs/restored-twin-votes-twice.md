# restored-twin-votes-twice

**As it stands:** fixed. A coordinator that hung and its replacement, on a copy of its disk and under its address, could both vote. Both sides of a partition then confirmed commits.

**Found by** reading, while [replaced-node-votes-twice](replaced-node-votes-twice.md) was fixed. That bug's script then showed it on real processes, given a copy of the old disk in place of an empty one.

**Cause.** The copy has the appointed disk's id, so it passes for a restart. Nobody recorded that a restart had happened, so the earlier boot's vote still counted.

**Fix.** A boot claims its seat with a higher *tenure* before it catches up (`coordinator/tenure.rs`). Acceptors store each seat's highest tenure, and name them in every answer. A vote does not count beside one that names a later tenure of its seat.
This also covers the one empty disk in 65,536 that passes for the old one.

| option | why not |
|---|---|
| Treat every restarted coordinator as a substitute | Each restart would cost an election, and a vote until then |
| Record each seat's last boot, in no order | A late question from the earlier boot takes the seat back at one acceptor, and two majorities again share nobody |
| Keep tenures only in memory | A machine that hangs outlives a power cut of the others |
| Claim in the first question | A node that is started by mistake, and could not catch up, would unseat the one that runs |

A dead boot's claim can arrive late and be the higher one. So each acceptor tells each member the highest claim to its seat, and a member that is outbid claims again. A claim's number is at least the time of day, which makes that rare.

**Limits during an upgrade.** Nodes of 252a0406 make no claims and check none. Until `upgrade finalize`, tenures are not stored, since that release must be able to read the register. Across a power cut, their order then rests on the clocks.

**Cost.** When a coordinator restarts: one more round of questions, a sync on each coordinator, and a question from each of the others. Two fields in messages, and one in the register.

**Tests.** The model in `crates/models/src/twins.rs` finds the split if votes ignore tenures, and with two twins if catching up does. It has no other restarts.
`the_coordinators_remember_that_a_boot_was_replaced_by_a_copy_of_its_disk` failed without claims. `a_late_claim_of_a_dead_boot_does_not_cost_a_coordinator_its_vote` checks the way back. The mutants are `tenure-*`.
