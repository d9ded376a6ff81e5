# stopped-backup-looks-fresh

**As it stands:** fixed. The backup of a site that had stopped seemed fresh, and `restore --time` from it took times whose commits only the primary had.

**Found by** an independent test of the fixes for standbys, on real processes.

**How it showed.** 27 s after `standby detach --force`, `backup status` said "4.1 s ago". A restore to 15 s after a commit at the primary ended well, without that commit.

**Cause.** A stopped site's own versions go on with time. `standby_lag` (`backup/src/job.rs`), which fixed [standby-backup-looks-fresh](standby-backup-looks-fresh.md), was zero unless the site was a standby. So too at a primary that a failover had replaced.

**Fix.**

- Only a primary has a lag of zero. So a stopped site takes no readings of the clock.
- A time after the backup's last reading is refused, even if the keys did not change (`backup/src/catalog.rs`). A version over 15 s after that reading is given no time.
- `backup status`, `status` and the metrics count the lag from the stop, and name it as the backup's trouble.

| not taken | why |
|---|---|
| Ending the backup's log at the stop | A backup is one way to rescue a stopped site's copy, and may be started there |
| Recording the stop in the manifest | The last reading tells as much, and no format changes |

**Tests.** `the_backup_of_a_stopped_site_falls_behind`, `the_backup_of_a_stopped_site_restores_no_later_time`, and the mutant `backup-restores-past-its-clock`.

**Cost.** While a standby lags by over 0.2 s, the times since it began to are refused even for keys that did not change, until it has caught up.

**Limits.** The lag leaves out how far the standby was behind when it stopped. A replaced primary counts as fresh until it hears of the failover.
