# backup-restores-half-seeded

**As it stands:** fixed. A backup that was resumed at a site which had been seeded listed versions from the seeding, with half a transaction.

**Found by** two independent tests, of sites and of the operator's commands.

**Cause.** The only guard was in the command `attach`, and a stopped backup passed it. The log copied the seeding's pages as commits.

**Fix.** The worker that copies the log asks `Site::is_exact_at` at each commit, and reports a gap. The log begins again once the site is seeded. `attach` no longer needs the backup stopped.

**Test.** `a_backup_offers_no_version_from_the_seeding_of_its_site`, and the mutant `backup-copies-a-seeding`.

**Cost.** None.
