# moved-log-beside-blank-one

**As it stands:** fixed. Nothing was lost, and the advice of `status` worked.

**How it showed.** In the simulator. During a power cut one log's disk went to a machine of another name, and another log's disk was erased.
The recovery waited for the machine that was gone, although its log was running.

**Cause.** A log did not say which member it was. `LogSet::relocate` gave one on an unknown machine the place of a member whose address was taken by a node without the stripe, here the erased one. So the old name was still waited for.

**Why the other place would not do.** The controller saw the same if that log did come from the taken address, and the silent member was only slow. That one may have the last copy of a commit:
see `a_log_that_has_moved_never_takes_the_place_of_one_that_is_loading`.

**Fix.** A team names each member's boot id. Sixteen bits of a boot id are now those of the node id, which is kept on the disk, so a log that has moved finds its own place. If no member matches, or several do, the old rule decides.

**Options that lost.** Keeping the place on each log's disk, or node ids in the team. Both change a stored format, and would not work before `finalize`.

**Tests.** `a_log_that_moves_beside_one_that_is_erased_is_found` failed before. In `a_log_that_moves_beside_one_that_is_erased_loses_nothing_if_status_is_followed` the disk now loses its node id too, so that there is advice to follow.

**Cost.** A boot id has 48 random bits, not 64. The old rule, and its `declare-lost`, remain for a generation whose log ran 3cd6cf4, and for a disk that has lost its identity as well.

**Second reader.** By running: the hint let an *old copy* of a log's folder answer for the log, which was late, beside two erased ones, and a commit was lost. That is three faults, but by reading the old rule waited.
So a disk now has no claim to a silent member's place while two other addresses are taken, and there `declare-lost` is still needed: `an_old_copy_of_a_log_does_not_answer_for_it_beside_two_that_are_erased`.
Beside one erased log and one old disk, such a copy still goes unnoticed, as a third old disk would. The machine's name also outranked the disk: [moved-log-displaces-teammate](moved-log-displaces-teammate.md).
Only by reading: `readdress` and `force-recover` use the same rule, and count one node for each id. A log that loses its place in a retired team keeps its batches. Ballots and the tests for a restart need only that boot ids differ.
The changed story has every assertion that it had, and its old scenario must now recover with no command.

**Second reader** of that change, by reading. The old copy that goes unnoticed is outside the promise. A commit is on three logs, and the copy hides only one, so two more must be bad. The guide also forbids starting two copies of a folder.

**Why no system could notice that copy.** In one world a commit is on A, B and C. Then A is erased, B goes back in time, C is off, and a copy of C's folder from before the commit is started.
In the other, the commit was never sent, A is erased, and C's folder has been moved. The disks that run are byte for byte the same. The second has one fault, and must go on by itself, so the first goes on too.
That again takes all three copies of the commit.

**Since segments name their writer,** a log tells which member it was even without its identity: [foreign-log-counted](foreign-log-counted.md). The story that follows `status` now renames the segments too.
