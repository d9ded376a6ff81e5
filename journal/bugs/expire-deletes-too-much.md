# expire-deletes-too-much

**As it stands:** open. In an earlier release's backup, `expire --from --keep` takes a leap of the versions for time, if the clock jumped as far at that moment.

**Found by** reading, in the fix of [expire-after-leap](expire-after-leap.md).

**Why it has no fix.** Releases up to 7f152596 kept no reading of the clock that agreed with the one before. Take a backup in which versions and clock jumped by a month together, and one of a cluster that was idle for that month, with snapshots further apart.
Their objects are the same, and `--from` sees nothing else. The second must expire, so the first does. To refuse both would end `--keep --from` for every backup of those releases.

It takes a leap and a jump that agree to 0.2 s, between the same two readings, and a command whose own clock is no earlier. From 252a0406 on, leaps are stored.

**Test.** `an_expiry_takes_no_unrecorded_leap_for_time_although_the_clock_jumped_with_it` is expected to fail.
