# seeding-backup-keeps-stale-tenants

**As it stands:** fixed. If a tenant was changed while a site was being seeded, that site's backup kept the table from before the seeding, and a restore revived revoked tenants.

**Found by** an independent test of tenants at two sites. A tenant was revoked after a failover, and another added while the old site was seeded again. A restore of that site's backup had the newest rows, and the revoked tenant read them.

**Cause.** The live change brings the new stamp before the seeding brings the table. The backup stored the old table under that stamp, and saw no reason to store it again.

**Fix.** The backup takes no stamp from a version at which its site is being seeded. It offers no rows of such versions either, so this costs nothing.

**Test.** `a_backup_takes_no_table_of_tenants_from_the_seeding_of_its_site`, and the mutant `backup-takes-seeding-tenants`. A first story only slowed the link, and passed without the fix: the primary had sent the table before the change was made.
