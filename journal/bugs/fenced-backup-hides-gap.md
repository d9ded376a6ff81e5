# fenced-backup-hides-gap

**As it stands:** fixed. The backup of a primary that its witness had fenced restored times at which the other site had served, without its commits.

**Found by** an independent test of the fix of [failed-over-backup-hides-gap](failed-over-backup-hides-gap.md), on real processes. `restore --time` lacked a commit from 8 s before that time.

**Cause.** A fenced primary serves nobody, but has the role still, and commits its own keys. So its backup went on reading the clock.

**Fix.** A reading counts only if the standby or the witness confirms the primary after its commit (`server/src/backup/clock.rs`). The next reading then comes after the gap of the seeding, and every time between is refused.

**Test.** `the_backup_of_a_fenced_primary_restores_no_time_at_which_the_other_site_served`, and the mutant `fenced-backup-reads-clock`.

**Cost.** With a witness, each reading waits for a round trip to another site.

**Limits.** `verify` lists the versions of the fenced stretch, which do restore by version. `backup status` counts the lag only from when the site hears of the failover.
