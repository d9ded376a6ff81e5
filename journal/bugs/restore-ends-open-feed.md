# restore-ends-open-feed

**As it stands:** open. A feed that is open, without a hold, during a restore of all keys may never resume.

**Found by** an independent test of backups, on 252a0406. `a_feed_gets_every_restored_row_or_an_error_and_a_backup_has_no_gap` meets the error, and allows it.
