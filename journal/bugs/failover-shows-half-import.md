# failover-shows-half-import

**As it stands:** fixed. A standby's backup restored half-imported keys, if its store was down from before an import until after a failover within it.

**Found by** an independent test of the backups' fixes.

**Cause.** A failover ended a locked stretch only if a later notice followed. Otherwise the stretch ended at the last manifest's version, before it had begun.

**Fix.** Every failover ends the stretches before it.

**Since then** [an import's lock outlasts a failover](import-lock-not-mirrored.md), and ends with a notice. That has replaced this rule.

**Test.** `a_standbys_backup_has_no_half_import_and_all_later_commits_after_a_failover`, which was written after that.
