# backup-has-half-import

**As it stands:** fixed. If an import died before an upgrade was finalized, all later versions of a backup had its keys half written.

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** No manifest may list a lock until then, and afterwards only new notices were read.

**Fix.** While a lock is held, the notice that began it is read too. Versions from within an import that ended before finalizing stay as 252a0406 would have them.

**Test.** `a_backup_leaves_out_an_import_that_died_before_the_upgrade_was_finalized`, which was not run without the fix.
