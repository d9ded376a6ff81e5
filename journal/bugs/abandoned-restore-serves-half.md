# abandoned-restore-serves-half

**As it stands:** fixed. `restore --abandon` unlocked keys that were half written.

**Found by** reading.

**Cause.** It kept them because a damaged backup may have no other copy.

**Fix.** It clears them in the commit that ends the restore. `--keep-partial` is for a backup that is lost. Keys that have no lock are kept, since applications may have written there: those of an earlier release, or after a forced recovery that dropped the lock.

**Cost.** A script that relied on the rows needs that option. An export of rows that were kept does not say that they are half written.

**Test.** `an_abandoned_restore_leaves_all_its_rows_or_none`, and the mutant `restore-abandoned-keeps-half`.
