# imports-stop-time

**As it stands:** fixed. After 64 leaps of the versions, ages stopped growing, so a snapshot could outlive its `--keep` and `expire --keep` could delete too little.

**Found by** an independent test of the fix for [rollback-leap-too-short](rollback-leap-too-short.md), on real processes. That fix made most imports leap, which brought the limit within reach.

**How it showed.** After 66 imports within its `--keep`, `backup expire` deleted nothing.

**Cause.** `Leaps` keeps 64 stretches. It made room by joining the oldest two, and all the time between them then counted as none.

**Fix.** Two that are joined leave the time between them, as if it had passed before both (`client/src/leaps.rs`). Earlier and later versions keep their ages.
Those from between the two seem younger, so the pair is chosen for which that is the least share of their age. The stored form is the same.

**Tests.** `time_goes_on_after_more_leaps_than_are_kept`, and the unit test `a_leap_counts_as_one_step_however_many_there_are`, which had expected the lost time. It now finds every age within a tenth after 200 leaps.

**Cost.** About 8,000 subtractions for each leap beyond the 64th.
