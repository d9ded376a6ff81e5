# The mutants that had never been seen caught

**As it stands:** all eleven that [an earlier search](patches/unlanded-work-journal.patch) had left are caught, and no rule was redundant. They ran from one tree, where a variable of the environment chose one, and not through `scripts/mutate`.

| mutant | caught by | why it had been missed |
|---|---|---|
| `backup-trusts-a-slow-reading` | both stories `a_time_has_no_later_commit_…` | not traced |
| `history-absent-log-is-a-gap` | `a_forced_recovery_drops_nothing_because_the_last_log_is_away_for_a_while`, and [a later story](order-team-review.md#mutants) | it depends on the seed |
| `log-forgets-that-it-copies` | `a_partial_copy_on_a_log_of_another_team_does_not_take_the_place_of_one_that_is_away` | another story was expected to |
| `history-store-position-unchecked` | four stories of slices of a dropped batch | branch points have taken over what its description named, which is now corrected |
| `commit-three-copies` | seed 66 | few seeds were played |
| `recovery-role-outlives-boot` | seeds 18 and 20 | likewise |
| `disk-quarantine-unpaced` | new: `with_many_stores_in_quarantine_the_next_waits_to_join_them` | the older story stays within its bound without the rule |
| `shards-absent-destination-replaced` | new: `a_destination_that_is_away_keeps_its_place_beside_one_live_copy` | the older stories add no machine that could take the place |
| `history-quarantine-trusted` | new: `a_store_of_a_dropped_history_is_never_reported_as_sound_or_as_newer_than_others` | the branch point ends such a store before it can be read, but not before it is reported |
| `native-replay-joins-partitions` | new: `a_partition_that_only_seems_empty_during_replay_gets_its_rows`, with a checkpoint made by hand | it takes a partition with no run that was never joined |
| `upgrade-leaves-folder-unmarked` | its own story, mended | **the story took its node down twice and brought it up once, so its last check could not fail** |

The two that seeds catch will be caught by other seeds after each change. One in twenty to seventy did, and `scripts/mutate` plays 3,000.
