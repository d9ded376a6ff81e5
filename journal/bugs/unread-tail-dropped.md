# unread-tail-dropped

**As it stands:** fixed. A recovery waits while logs that are blank, or could not read some blocks at their start, are enough to have acknowledged the next batch.

**How it showed.** A second reader of [force-recover-refuses](force-recover-refuses.md) showed it in the simulator. After a power cut, two logs were blank, and the third could not read its last blocks for a while.
The cluster went on by itself without an acknowledged commit, although that disk still had it. So it did when all four logs failed to read those blocks. That is more than P1 covers, but the cluster is meant to stop then.

**Cause.** A log that has [given a block up](bad-sector.md) still counts toward a witness, and only a forced recovery without a witness asked whether it had. In a team of three, even the last log is a witness.

**Fix.** Every recovery whose witness rests on disks asks the team for the batch after the end (`Controller::wait_for_unread_tail`). If three logs are blank or call it unreadable, it waits, and `status` names one.
If a log has meanwhile found the batch, or is silent, the logs are sealed again.

**Tests.** `a_recovery_of_three_machines_drops_nothing_for_blocks_that_could_not_be_read`, `a_recovery_beside_two_blank_logs_drops_nothing_for_blocks_that_a_third_could_not_read` and
`a_recovery_drops_nothing_for_blocks_that_no_log_could_read_for_a_while` each lost the commit before. `a_recovery_does_not_wait_for_two_logs_that_are_blank_or_have_bad_blocks` guards the other side.
The mutant is `recovery-bad-blocks-are-the-end`. It has not been tried on real processes.

**Cost.** The recovery after a power cut takes one more round trip for each log of a team. With three such logs it needs an operator's step, even if the bad blocks held nothing of use: a restart, or a copy of the folder to another disk.

**What it does not reach,** by reading. A log that runs 3cd6cf4 cannot say that it has bad blocks. And with several teams, the batch may lie below a watermark that another team knows. The recovery then goes on and storage waits
for the batch, but a log that is recruited again may reuse the segment, if all that it could read of it is trimmed.
