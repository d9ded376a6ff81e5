# restart-voids-restore-mark

**As it stands:** fixed. After a cold start, `expire` could delete a running restore's files.

**Found by** two independent tests of the fixes for cursors and restores, on real processes.

**How it showed.** One cluster restored another's backup. That other had a power cut, and then ran `backup expire`, which deleted 145 objects. The restore failed, with its keys locked.

**Cause.** A mark lapsed after a week of versions, and [each cold start now leaps](cursor-survives-disk-rollback.md).

**Fix.** Time across a recovery comes from a record of the leaps. In a cluster that is `Leaps`, which has moved to the client so that every part can use it. In a backup it is `Clock`.
Every difference of versions in the tree was read, and these took a leap for time:

| what | how it showed | test |
|---|---|---|
| A restore's mark | As above | `a_restores_mark_lapses_with_time_and_not_with_a_leap`, `a_cold_start_ages_neither_a_restore_nor_its_mark`, the mutant `backup-mark-ages-by-leaps` |
| The time of a version between the last reading and a leap | `restore` labelled it 70 s early | `a_version_beside_or_within_a_leap_has_a_time_between_those_of_its_neighbours` |
| The date of an exported snapshot | A minute early | `a_leap_of_the_versions_does_not_backdate_the_export_of_a_snapshot` |
| A backup's lag | Up to years, which raises the alert | `a_cold_start_puts_a_backup_no_further_behind_than_it_takes` |
| The age of a backup's snapshot | A needless snapshot, or one that stopped yielding | `a_cold_start_makes_no_snapshot_due` |
| The minute for which a restore expects a feed's reader | `TooFarBehind` | `a_feed_that_was_away_during_a_cold_start_and_a_restore_gets_every_row` |
| The time that a restore has taken, the hold of a resumed backup, and the hold that `status` calls old | By reading | The first is checked in the story of the mark |

The other differences are about the window, which a leap rightly ends, or about a reader's lag, which ends once it has the leap's batch.

**Cost.** One more read in each transaction of the backup's leader. A hold in `status` has an age, in protocol 12.

**Limits.** `Leaps` counts the time for which the cluster ran, to within 15 s for each leap. So a lag leaves out an outage, and an export's date is late by any outage since its snapshot.
