# zone-margin-counts-substitute

**As it stands:** fixed. While a coordinator had a new disk, `status` said that a zone with two other coordinators could be lost. Losing it stopped commits.

**Found by** an independent test of the core, on real processes. It came with the fix of [replaced-node-votes-twice](replaced-node-votes-twice.md).

**Cause.** The margin of votes stopped at zero where partial votes made it negative, and zero means that the rest are enough.

**Fix.** Partial votes count only while no member is missing, as in an election (`redundancy.rs`).

**Cost.** None. The zone is vital until the next epoch, which [waits for as long as some node keeps restarting](flapping-node-blocks-new-coordinators.md).

**Test.** `a_zone_with_two_coordinators_is_vital_while_a_third_has_a_new_disk` failed without the fix.
