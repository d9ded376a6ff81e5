# degraded-under-a-hold

**As it stands:** fixed. It came with the fix of [survivable-counts-bad-logs](survivable-counts-bad-logs.md), and was never in a release.

**How it showed.** Under a hold that stood still, one `kill -9` or power cut of a log left status DEGRADED until the hold moved, so `status --wait` did not return (`scripts/check-promises held-restart`).

**Cause.** A killed log lacks the last batches of its generation, and so counted as no copy. Each of the other three might have skipped a batch, for all that the controller knew, so that left two copies.

**Fix.** Each log reports the retired generations of which it has every batch. Three such logs are three copies, whatever the fourth lacks.

**Tests.** `a_reader_that_is_away_does_not_keep_the_margin_low_after_crashes` failed without the fix. `a_log_that_ends_early_is_no_copy_of_what_it_lacks` guards the other side. The earlier story restarted its nodes gently, with no commit under way.

**Cost.** A field in protocol version 10.

**Later.** If two logs of a team lacked different batches, the count stayed one too low. They now fetch them: [held-logs-not-copied](held-logs-not-copied.md).

**Second reader.** A log that has found damage does not count as whole (`a_retired_log_that_has_found_damage_is_not_whole`). At first a restart made it forget: [log-damage-forgotten](log-damage-forgotten.md).
