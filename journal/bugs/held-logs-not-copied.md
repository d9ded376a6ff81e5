# held-logs-not-copied

**As it stands:** open. Commits that only a hold needs are not copied again when their logs are lost. Status says so, and is DEGRADED until the hold moves or is broken, for up to an hour.

**How it showed.** Wide seed 20 did not heal under an abandoned hold. 3cd6cf4 lacks the same copies, but its status does not count them ([survivable-counts-bad-logs](survivable-counts-bad-logs.md)).
The test is `the_cluster_heals_from_a_lost_log_of_held_commits`, which is expected to fail.

**In wide runs.** Those with the shipped limit of an hour fail to heal "beside a hold" now and then, and `wide_seeds_pass` expects that. For a while they released the hold instead, which hid the bug. A fix should remove the exception.

**What a fix needs.** New members for a retired team, which fetch its batches. It has not been tried.
