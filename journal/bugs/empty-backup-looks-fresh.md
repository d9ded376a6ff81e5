# empty-backup-looks-fresh

**As it stands:** fixed. Such a backup is behind, its lag is infinite, `backup_restorable` is 0, and an alert and a step in `status` say so. Without a running backup there is no lag.

**How it showed.** During a first snapshot, which at 40 TB takes two weeks, every metric was perfect. And with a backup 22 s behind, `status` ended with "There is nothing to do."

**Cause.** No lag was exported as a lag of zero, and compared as less than any.

**Not chosen.** To page for it. Every new backup begins so, and gets a ticket. One whose worker fails still pages.

**Test.** `a_backup_that_can_restore_nothing_does_not_look_fresh`.
