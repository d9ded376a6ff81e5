# moved-coordinator-waits

**As it stands:** fixed, where three coordinators stay where they were. After a power cut they hear from the one or two that have moved. The rest is [moved-coordinator-is-needed](moved-coordinator-is-needed.md). An old copy at another address counts as an old disk, which is [a known issue](../../docs/known-issues.md) that has no fix: see the end.

**How it showed.** By reading, beside [readdress-refuses](readdress-refuses.md), and then in the simulator. Nothing was lost, but the cluster stayed down until `readdress`.

**Cause.** After a power cut every coordinator must answer, and was asked only at the address in the cluster state. There is no controller that could look for it.

**Fix.** A node that has a coordinator's disk, and no coordinator's address, says so as it asks them for a controller. One that is catching up asks it too, after giving the member a second at its own address.
What is there may be a copy, and the member may be voting meanwhile. So (`coordinator/acceptor.rs`):

- It answers only for the member that was appointed with its disk, and only if that one is silent. No member counts twice.
- It never votes. The others elect a controller, which replaces the member after `--replace-after`, as it does without a power cut.
- It counts with the blank and the lost, of which there must be fewer than three. So the disks of a clone cannot stand in for the cluster.

An old copy that is heard in place of a silent member is an old disk, of which P1 allows two.

**Wrong guess.** To let it vote. A member and its copy could then be in two majorities that share nobody.

**Tests.** `a_coordinator_that_moves_in_a_power_cut_needs_no_command`, the same with two, and `a_copy_of_a_coordinator_does_not_answer_for_another_after_a_power_cut`.
The model check has disks that move, are copied, or lose their address to an empty node, and finds the rollback if one may answer for any member. The mutant is `recovery-moved-disk-is-any-member`.

**Cost.** One field of `FindController`, which nodes of this release exchange before `upgrade finalize` too. While a moved disk is known, a coordinator that restarts may take a second or two longer to vote.

**Second reader.** `old_copies_and_old_disks_of_two_coordinators_lose_nothing_in_a_power_cut` leaves the last generation on three machines, and brings two of them back old, in place or as copies beside late originals. Nothing was lost.
On real processes, a coordinator moved in a power cut before `finalize`, and commits resumed in 3 s. One also moved beside nodes of 3cd6cf4.

One thing has changed, by reading. An old copy at another address used to be ignored, and now is an old disk whenever its original is a second late. With two more, that is beyond P1.
It cannot be told from a member that has moved, so the operator's guide now says to count it.

**Why no node can notice.** Take two histories, in each of which D and E stop first. In one, A, B and C go on and confirm a commit. After a power cut, A and B come back with their disks of before it, C stays off, and a copy of C's disk
of before it starts at another address. In the other, the power fails before that commit, and C's disk is moved. The five nodes that run have the same bytes in both, and C's address is silent in both.
The guide promises that the second needs no command, so the cluster also goes on in the first. The only trace is on C, and no wait is long enough for a machine that is off.

`an_old_copy_of_a_coordinator_beside_two_old_disks_loses_nothing` plays the first history, and is expected to fail.
