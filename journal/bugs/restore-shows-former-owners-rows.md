# restore-shows-former-owners-rows

**As it stands:** fixed where the restore brings the table. A restore of an earlier version into a new cluster let a prefix's new owner read the former owner's rows.

**Found by** an independent test of tenants at two sites. A tenant was revoked, and its prefix cleared and given to another, as the guide says. After `restore --version` of a version before that, the new owner read the old rows.

**Cause.** A restore pairs the rows of any version with the newest table, and the backup's table did not say when each right started.

**Fix.** The stored table has the starts. While the keys are still locked, the restore looks under each right that started after the restored version. If there are rows, it withholds that prefix, except for the parts that the tenant could read then (`backup/src/restore/late_rights.rs`). The command names those tenants.

**Choices.** Withholding every later right needs no look at the rows, but would lock out a tenant that was merely added later, on keys of its own.

**Cost.** A later right to rows that were meant to be shared is withheld too, until `tenant set` gives it again.

**Left.** A table that 252a0406 stored has no starts, and is restored whole. A restore into a cluster that has a table changes no rights, so there a prefix's present owner reads whatever the operator restores under it.

**Test.** `a_restore_of_an_earlier_version_shows_no_tenant_rows_from_before_its_right`, and the mutant `tenant-restore-grants-the-past`.
