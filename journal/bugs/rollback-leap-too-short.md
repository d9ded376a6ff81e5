# rollback-leap-too-short

**As it stands:** fixed. If versions were ahead of twice the clock, as after a restore, disks that were put back could leap too little, and an undone cursor was accepted.

**Found by** an independent test of the fixes for cursors and restores, on real processes.

**How it showed.** Versions were 40 s ahead, and the disks were put back after 20 s. A device kept an undone note, and a feed took an undone version.

**Cause.** A run leapt to the first [line](../../crates/protocol/src/version_line.rs) above its end. That line had been below the versions when the disks were copied, and had only just overtaken them.

**Fix.** The cluster state says when its generation was chosen, and the disks are no older than that. A run leaps to the first line that is above its end plus all the time since, and that was above the generation when it opened (`host/src/history.rs`).
A cluster that was never ahead leaps just as before.

| not taken | why |
|---|---|
| A rule without a stored time | The end and the clock are the same as those of a cluster that was founded a moment ago. So every cold start would leap by two years |
| Landing on a line in every `advance_version_past` | It leaves out clusters that are ahead already, and a line still overtakes the next one's versions after two years |

**A sibling, by reading.** A restore or an import into a cluster that had passed the backup's versions did not leap. A cold start of the source since the backup leaps by its whole last run, so the target reached its later cursors, and took them.
Unless the backup is the cluster's own, the versions now go to the line that was above the source (`backup/src/restore/target.rs`).

**Tests.** `disks_that_are_put_back_pass_the_undone_versions_although_those_were_ahead_of_the_clock`, `an_import_passes_the_versions_to_which_a_cold_start_has_taken_its_source`, `cold_starts_keep_a_cluster_on_its_line`, and the mutants `run-leap-ignores-time` and `restore-ignores-sources-cold-start`.

**Cost.** Eight bytes in the cluster state, in protocol 12. Most imports, and restores of another backup, now leap, so the transactions under way are retried. At first that made [time run double](imports-double-time.md).
The next cold start can leap by two years after a controller's clock was wrong by more than the outage, or after `standby attach` has put the versions ahead.

**Limits.** A history that has itself leapt further is not passed: by an import, or by `advance_version_past` and a cold start. Its versions are refused only until this cluster reaches them, as in [feed-position-reached-again](feed-position-reached-again.md).
