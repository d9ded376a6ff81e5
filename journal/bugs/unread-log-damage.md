# unread-log-damage

**As it stands:** open. `failures_survivable` counts a log whose disk has been damaged until some read finds the damage, and a damaged batch is not copied again.

**How it showed.** It is what is left of [survivable-counts-bad-logs](survivable-counts-bad-logs.md). With storage behind, bits flip on two logs, status says 2, and the other two logs are destroyed:
`a_log_with_damage_that_nobody_has_read_does_not_count_as_a_copy`, which is expected to fail. That is four bad machines, where two are promised, but status did not know of the first two.

**What a fix needs.** Logs that read back what they keep, and fetch what they lack from their team. That would shorten the time in which damage is unknown, but cannot end it. It has not been tried.
