# history-goes-back

**As it stands:** fixed. A forced recovery leaps over the dropped history's versions. A feed refuses a version within the leap, and a backup that has dropped commits gets a gap and a new snapshot. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** A restore had a dropped commit and lacked a later, acknowledged one, with no gap. A feed from a saved version skipped that commit. With a snapshot under way,
each node that became the distributor aborted on "a snapshot's versions must not fall".

**Cause.** The new founding went on from the old generation's end, and a version does not say which history it is of.

**Fix.**

- The controller adds one empty batch to the forced generation's tail, 2^48 to 2^49 versions later (`host/src/history.rs`). It is chosen with the new generation, so no failure can lose it.
- A cursor that starts between two batches that far apart gets `TooFarBehind`. One that starts before the loss goes on.
- A worker goes on only from a manifest that its own history has announced: see [backup-taken-by-clone](backup-taken-by-clone.md). After a forced recovery, any other manifest gets a gap.
  If the dropped history had itself leapt further, the worker makes the versions leap past that too.
- A stored manifest that no worker could have made is malformed, so none reaches an assertion.

**Siblings.** A store that was off during the forced recovery, and had more than was kept, went on from its own batch number, and served the dropped commits. It is now quarantined.
Batch ids now compare by version, so that such a node's report does not pass for the highest watermark.

**Tests.** About one random seed in forty ends with `sim/src/dropped_history.rs`, which `a_backup_and_a_feed_never_splice_a_dropped_history_to_the_new_one` plays alone.
Also `a_store_that_is_ahead_of_a_forced_recovery_does_not_serve_what_was_dropped`, and the mutants `history-*`. Before, no forced recovery that dropped anything had a backup or a feed.

**Wrong guesses.** To let the sequencer leap, it must know that nothing has committed since the forced generation. Moving `forced_generation` along would say so, but coordinators take any change of the founding for a new one.
The worker first leapt just past the manifest. The new story found a feed whose saved version was a little later still, and so was accepted.
In 2 of its first 900 runs it also found that the dropped history's last window, being higher, passed for the present. So `backup stop` now waits until a gap is mended.

**The limit.** If the dropped history had leapt by over nine years, in an import or a restore, and no backup saw it, its versions are above the new ones. A feed refuses them as still to come, but versionstamps are lower than those that were dropped.
No system could avoid that and allow such leaps. Take two runs that differ only in how far the lost machines leapt. The disks that are left are the same, so the recovery picks the same version, and one of the runs can have passed it.
`a_forced_recovery_passes_a_dropped_history_that_had_leapt` shows it, and is expected to fail.
`history choose` does see the other history's nodes, and leaps past the version at which their last generation opened.

**Cost.** No format or message changes. A controller of 3cd6cf4 does not leap, so run `force-recover` with all nodes on this release. After some twenty forced recoveries, versions pass 2^53, beyond which JavaScript rounds them.
Until a gap is mended, `backup status` gives the lag in years.

**Found by a second reader.** A store whose dropped history had leapt further than the recovery was not recognised, and its node aborted on "versions must rise".
In a cluster that has ever been forced, a store that starts now compares its position with a read version, and with the logs' batch of that number. Until it has applied something, its position is not reported as a watermark, which would stop the trimming.
Tests: `a_store_whose_dropped_history_had_leapt_neither_serves_it_nor_stops_the_trimming`, `a_store_does_not_serve_a_dropped_history_if_both_have_leapt`.
