# backup-hides-commits-after-failover

**As it stands:** fixed. After a failover during an import, the standby's backup could restore none of the rows that were committed before the next import.

**Found by** an independent test of the fixes of backups and histories.

**Cause.** The first import's stretch of locked versions has no last notice. If the backup heard of the next import before it had seen the lock gone, that import's notice ended both.

**Fix.** Notices and failovers are taken in order, and a failover ends every open stretch.

**Since then** [an import's lock outlasts a failover](import-lock-not-mirrored.md), and ends with a notice. That has replaced this rule.

**Test.** `a_standbys_backup_has_no_half_import_and_all_later_commits_after_a_failover`, which was written after that.
