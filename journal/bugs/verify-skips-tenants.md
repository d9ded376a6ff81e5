# verify-skips-tenants

**As it stands:** fixed. `verify` passed a backup whose table of tenants was damaged. If the newest was lost, a restore took an older one, and revived a revoked tenant.

**Found by** an independent test of backups.

**Cause.** No manifest listed the table.

**Fix.** The manifest names it, a reader takes none that is older, and `verify` reads it.

**Test.** `a_lost_table_of_tenants_is_damage_and_no_older_one_takes_its_place`, and the mutant `backup-takes-older-tenants`.

**Cost.** Format 3 of the manifest. In an earlier backup, a table that is missing still goes unnoticed.
