# stop-after-second-handover

**As it stands:** fixed. A plain `failover` at a former primary dropped the commits of a site that was stopped during a switchover, although that site answered.

**Found by** an independent test of the fix of [failover-drops-stopped-sites-commits](failover-drops-stopped-sites-commits.md), on real processes.

**Cause.** The command listed the pairs of roles and epochs in which it must refuse, and went on in all others. Three fixes had each added a pair. The list asked for the role `Standby`, and a former primary has `HandedOver`.
Going through all pairs showed one more: a standby whose switchover was called off has a *later* epoch than the site with the last commits.

**Fix.** The default is now to refuse. Beside a site that runs, a plain failover is a switchover, or goes on only if `Site::has_all_commits_of` holds. That compares the versions at which the two sites took their roles, and neither roles nor epochs.
`standby status` at a site that has handed over, and has had no batch since, now advises `failover` there, and not `detach --force`.

**Cost.** `--force` is now also needed beside a site that runs under another attachment.

**Test.** `a_failover_at_a_former_primary_drops_nothing_of_a_site_that_was_stopped_in_mid_switchover` and `a_failover_drops_nothing_of_a_site_that_was_stopped_after_it_had_called_off_a_switchover` failed before.
The sites' model checks the rule on every pair of records that it reaches, and finds the flaw `JudgesStoppedByEpoch`. `of_two_sites_in_mid_switchover_only_the_last_primary_has_all_commits` has the table. The mutant is `standby-replaces-later-stopped-site`.

`no_sequence_of_commands_drops_a_commit_unasked_or_undoes_a_revocation` gives the commands at random. It found this bug on seeds 7 and 180 of 300 before the fix, and nothing on 200 after it.
