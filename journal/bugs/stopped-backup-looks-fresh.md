# stopped-backup-looks-fresh

**As it stands:** open. The backup of a site that `standby detach --force` has stopped seems fresh, and `restore --time` from it takes times whose commits only the primary has.

**Found by** an independent test of the fixes for standbys, on real processes.

**How it showed.** 27 s after the stop, `backup status` said "4.1 s ago". A restore to 15 s after a commit at the primary ended well, without that commit.

**Cause.** A stopped site's own versions go on with time. `standby_lag` (`backup/src/job.rs`), which fixed [standby-backup-looks-fresh](standby-backup-looks-fresh.md), is zero unless the site is a standby, and a stopped one is not.

**What is left to try.** It was found too late to try a fix. By reading, it is not enough to take no readings of the clock there: a later time is then in doubt, but `Catalog::version_for` accepts a doubt in which the keys did not change, and at a stopped site none do.
The backup has to record where its site stopped, and refuse later times.

**Test.** `the_backup_of_a_stopped_site_falls_behind` is expected to fail.
