# feed-from-the-future

**As it stands:** fixed. A version that is still to come gets `TooFarBehind`. A new cluster's versions begin by the time of day, so those of an earlier one lie before its first batch, and get the same.

**How it showed.** After a new `init`, a reader with a saved version printed nothing until the versions had caught up, and skipped all before.

**Cause.** Every cluster counted from zero, and a cursor waited for a future version.

**Fix.** The feed compares the version with a fresh read version, and so does `ledgerline changes`. That alone would fail once the versions had passed the saved one.
So the first batch has twice the microseconds since 2025 (`host/src/history.rs`), and readers need save nothing new. Version 0 still means the beginning.

**Sibling.** A restore that had to leap went just past the backup's end, where the lost cluster's last seconds lay. It now goes a day further.

**The limit.** If a clock was wrong at `init`, or the earlier cluster had leapt ahead of the time of day, the new cluster may reach the saved version one day. A position is then refused, but a bare version is accepted for the 30 seconds that the logs keep.
No system could tell it from one of its own, since the two requests are the same bytes: [feed-position-reached-again](feed-position-reached-again.md) has the proof.

**Tests.** `a_feed_refuses_a_version_that_is_still_to_come`, `a_feed_refuses_a_version_from_before_an_init_however_long_it_waits`, `a_restored_cluster_refuses_a_feed_from_what_its_backup_lacked`. The simulator's reader never outlived its cluster.

**Cost.** A new cluster's versions have 15 digits, and take two or three bytes more in a message. A feed can no longer be started ahead of time.

**Found by a second reader.** The first fix began at the time of day itself. So all clusters that ran side by side had nearly the same versions at the same moment, and a reader that was switched to a standby was accepted there.
At twice the time of day, they differ by the time between their foundings, as in 3cd6cf4. Test: `a_feed_refuses_the_present_of_another_cluster_that_runs_beside_its_own`.
By reading: a clock before 2025 begins at 0, as 3cd6cf4 did, one after 2167 begins above 2^53, and none begins above 2^61. No code of ours keeps a version in a float, and only the feed's refusal rests on that clock.
`hold_changes` takes a version of another history as it takes a trimmed one: it keeps all that the logs still have above it, and the feed gives the error.
