# failed-over-backup-hides-gap

**As it stands:** fixed. After a failover by the runbook, the old primary's backup restored times at which the other site had served, without that site's commits.

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** That of [stopped-backup-looks-fresh](stopped-backup-looks-fresh.md). The site read the clock while it was stopped. Its outage then lay between two readings with no change of the keys, so the doubt was accepted.

**Fix.** The same. A stopped site takes no readings, so the next one comes after the gap of its seeding, and every time between is refused.

**Test.** `the_backup_of_a_replaced_primary_restores_no_time_at_which_the_other_site_served`.

**Limits.** An old primary that serves again before it hears of the failover reads the clock, and its backup then has its own history for those times. `verify` lists the stopped site's versions, which do restore, with times that err late.
