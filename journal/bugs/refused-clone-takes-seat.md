# refused-clone-takes-seat

**As it stands:** fixed. A node that was started by mistake on a copy of a coordinator's disk unseated that coordinator before it stopped.

**Found by** an independent test of the fix of [restored-twin-votes-twice](restored-twin-votes-twice.md), which caused it. With one coordinator hung, copies of two others left those without a vote, and one more failure stopped commits.

**Cause.** A boot claimed its seat while it was still checking that no other node answers at its address.

**Fix.** It claims only after that check.

**Cost.** A coordinator whose address does not lead back to itself begins to catch up 200 ms later.

**Test.** `a_second_node_on_a_copy_of_a_coordinators_folder_does_not_take_its_seat` failed before.
