# slow-syncs-stop-commits

**As it stands:** open. With syncs of 3 s on every replica, whole seconds pass without a commit.

**Found by** the measurements of [the drain rate](../drain-rate.md). The slowest transactions took 11.8 s (D30).

**Cause.** Storage is then seconds behind the logs, and the rule for lag cuts the rate to a tenth, whatever the disks could take.

No fix has been tried.

**Test.** `every_second_has_commits_while_all_storage_syncs_take_seconds` is expected to fail. Its writes take about 3 s, and a simulated sync as long as six. Commits then stop for 12 to 16 s at a time, on four seeds.
