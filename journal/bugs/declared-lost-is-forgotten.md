# declared-lost-is-forgotten

**As it stands:** open. A machine that was declared lost just before the controller changed can be expected again. `status` then lists it, and `salvage load` refuses on its account. Nothing is lost.

**Found by** `ledgerline-sim --seed 770012147` at 208e7036. No story shows it yet.

**Cause,** by the trace and the code. Two machines were declared lost at 3.25 s, and the controller that heard that was replaced at 3.69 s. Nodes forget a declaration with the next generation.
Later controllers took the two over from the stored list of known nodes, as `unheard`, and the status then named no machine as lost.

**What to do.** By the code, declaring them again removes them from that list. We have not tried it. A fix must keep a declaration until the list has been written without its machine.
