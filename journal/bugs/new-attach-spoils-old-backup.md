# new-attach-spoils-old-backup

**As it stands:** fixed, and never released. This release's `standby attach` went on at a site whose backup was led by a node of the last. That backup then restored half of a transaction.

**Found by** an independent test of the operator's tools, on real processes. The fix of [backup-restores-half-seeded](backup-restores-half-seeded.md) caused it.

**Cause.** That fix moved the guard from the command to the backup's worker, where old nodes lack it.

**Fix.** The command again refuses a site with a running backup, until that site's upgrade is finalized (`job::check_may_be_seeded`).

**Test.** `a_site_with_a_backup_may_be_seeded_only_once_it_is_finalized` tests the check, and not that the command calls it.

**Cost.** Until then the backup has to be stopped first, as in the last release.
