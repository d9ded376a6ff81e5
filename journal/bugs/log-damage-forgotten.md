# log-damage-forgotten

**As it stands:** fixed. A log that has restarted counts as a copy only once it has read back its batches, and so finds its damage again.

**How it showed.** Two retired logs had bad sectors under held batches. Once reads had found them, `failures_survivable` was below 2. After a restart of each it was 2 again.

**Cause.** Damage was kept only in memory, and a log that starts reads the indexes of its full segments, not their batches.

**Fix.** Each stripe that is loaded is in doubt (`log/coverage.rs`) until a pass of [the scrub](unread-log-damage.md) has been through it. A restarted log used to count also if it merely reported no gap. That rule is gone:
it counts only where it says that it is whole. Recovery does not wait for the pass.

**An option that lost.** To store what was found needs a new format, and a write to the disk that is failing. It would also miss what was damaged while the node was down.

**Tests.** `a_retired_log_that_has_found_damage_is_not_whole_after_a_restart`, whose logs now get no room to mend the damage, and `a_log_that_has_restarted_is_no_copy_until_it_has_read_its_batches`. The mutant is `log-trusts-its-index`.

**Cost.** Under a hold, the count is lower after a restart for a second for each 64 MB that the log keeps, unless three teammates are whole.

**Second reader.** With the scrub and the doubt switched off, the story whose logs get no room still fails as it did. With only the doubt off it passes, since the scrub finds the damage again in time. The second test is for that.
