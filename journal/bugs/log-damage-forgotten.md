# log-damage-forgotten

**As it stands:** open. A log that restarts forgets which of its batches it could not read, and status counts it as a copy of held commits again.

**How it showed.** Two retired logs had bad sectors under held batches. Once reads had found them, `failures_survivable` was below 2. After a restart of each it was 2 again.
The test is `a_retired_log_that_has_found_damage_is_not_whole_after_a_restart`, which is expected to fail.

**Cause.** `Coverage::damaged_through` is kept only in memory, and a log that starts reads the indexes of its full segments, not their batches.

**What a fix needs.** The log must store what it has found, or read back what it keeps, as for [unread-log-damage](unread-log-damage.md). It has not been tried.
