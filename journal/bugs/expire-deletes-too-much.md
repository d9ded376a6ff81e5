# expire-deletes-too-much

**As it stands:** open. In an earlier release's backup, `expire --from --keep` takes a leap of the versions for time, if the clock jumped as far at that moment.

**Found by** reading, in the fix of [expire-after-leap](expire-after-leap.md).

**Why it stays.** Those releases kept no reading of the clock that agreed with the one before. So the readings are the same as if that time had passed, and only the cluster knows better.

**Test.** `an_expiry_takes_no_unrecorded_leap_for_time_although_the_clock_jumped_with_it` is expected to fail.
