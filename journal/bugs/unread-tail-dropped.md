# unread-tail-dropped

**As it stands:** fixed. A recovery waits while logs that are blank, or could not read some blocks at their start, are enough to have acknowledged the next batch.

**How it showed.** A second reader of [force-recover-refuses](force-recover-refuses.md) showed it in the simulator. After a power cut, two logs were blank, and the third could not read its last blocks for a while.
The cluster went on by itself without an acknowledged commit, although that disk still had it. So it did when all four logs failed to read those blocks. That is more than P1 covers, but the cluster is meant to stop then.

**Cause.** A log that has [given a block up](bad-sector.md) still counts toward a witness, and only a forced recovery without a witness asked whether it had. In a team of three, even the last log is a witness.

**Fix.** Every recovery whose witness rests on disks asks the team for the batch after the end (`Controller::wait_for_unread_tail`). If three logs are blank or call it unreadable, it waits, and `status` names one.
If a log has meanwhile found the batch, or answers no ping, the logs are sealed again. One that answers only the ping counts as unable to read.

**Tests.** `a_recovery_of_three_machines_drops_nothing_for_blocks_that_could_not_be_read`, `a_recovery_beside_two_blank_logs_drops_nothing_for_blocks_that_a_third_could_not_read` and
`a_recovery_drops_nothing_for_blocks_that_no_log_could_read_for_a_while` each lost the commit before. `a_recovery_does_not_wait_for_two_logs_that_are_blank_or_have_bad_blocks` guards the other side.
The mutant is `recovery-bad-blocks-are-the-end`. On real processes, 2b590f4 lost the commit and ce14c02 did not: r13 in [the verdicts](../../docs/verdicts.md).

**Cost.** The recovery after a power cut takes one more round trip for each log of a team. With three such logs it needs an operator's step, even if the bad blocks held nothing of use: a restart, or a copy of the folder to another disk.

**Old logs,** by reading. A log that runs 3cd6cf4 needs no such check: it answers no seal until it has read every segment that has no index, and this release writes no index of a segment with bad blocks.

**What it left.** With several teams, the batch may lie below a watermark that another team knows. The recovery then goes on, and storage waits for the batch: see [unread-segment-reused](unread-segment-reused.md).

**Second reader.** No endless loop was found. By running: with two teams, at versions 9 and 10, the recovery ended beside a log with bad blocks and a blank one that died around the seal and was declared lost.
Where it waits, stopping the named node, `declare-lost` and `force-recover` got the cluster going. By reading: a log that serves the next batch lists it when it is sealed again, and 3cd6cf4 answers the question at once.
`force-recover` alone does not end the wait while that node runs.
