# declaration-known-to-one

**As it stands:** fixed. Of three machines that were all up, none became controller, for good.

**Found by** the simulator: `--wide --seed 730200035` at 252a0406.

**Cause.** B and C were declared lost, and came back empty. B learned from A that C was lost, and then that C had been heard again, so it no longer passed that declaration on. But it still counted votes by it, and did not answer C. A restarted, forgot it, and needed C's vote, which needed B's answer.

**Fix.** A node passes on every declaration by which it counts votes. A node that learns one again is no different from one that never forgot it, which the model check covers. With only the fixes of its failing seeds, 252a0406 passes this one.

**Test.** `three_machines_go_on_if_only_one_that_has_returned_remembers_a_declaration`.
