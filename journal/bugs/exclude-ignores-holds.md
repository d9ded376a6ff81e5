# exclude-ignores-holds

**As it stands:** fixed. A machine is safe to remove only when the cluster state names no log on it. A feed whose logs are gone ends with `TooFarBehind`.

**How it showed.** The logs' machines were excluded and erased while a backup's store was down, or a feed's reader was away. The backup got a gap. The feed got neither changes nor an error.

**Cause.** `safe_to_remove` asked only whether storage had a retired generation on disk. And a log that is gone is only silent, while a client leaves a silent node after 16 s at most, so no node ever waited long enough to give up.

**Fix.** Retired logs leave the cluster state when they are trimmed, which already allows for storage, for holds, and for the 30 s that feeds and commits in doubt may ask for. So `is_unused` goes by that, and `exclude` names the hold that it waits for.
A feed that stalls in a retired generation asks the controller. While that confirms that some batch may have no copy, the node keeps its client with empty replies, and after twice `--replace-after` it ends the feed. So a node that is
merely cut off from the logs ends none. The search for a feed's first batch also stays out of earlier generations, whose logs may be gone.

**Tests.** In `sim/src/staged/incidents/margins.rs`: `a_held_feed_goes_on_without_the_logs_that_are_safe_to_remove`, `a_backup_catches_up_without_the_logs_that_are_safe_to_remove`,
`excluded_logs_are_safe_to_remove_only_once_the_hold_has_moved_on` and `a_feed_whose_logs_are_all_gone_ends_with_an_error`. Storms exclude one machine at a time, and accept `TooFarBehind` from any feed.
Some runs now end by replacing a whole team under a hold (`sim/src/dares.rs`). With the mutant `status-removes-held-logs`, 13 of the first 200 seeds fail there.

**Cost.** `exclude` of a machine that was a log takes over half a minute, and under an old hold as long as that lasts. `upgrade finalize` waits as long for an excluded machine that is down.

**Second reader.** The scenarios `exclude-logs` and `exclude-backup` pass. So does the fault harness with `--held-feed` and erased disks, where `exclude` took 66 s, and becoming whole up to 65 s.
