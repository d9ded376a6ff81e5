# switchover-breaks-export

**As it stands:** fixed. After a switchover, an unfinished export could not go on, and was to be removed.

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** `export` follows the primary, and its snapshot stays at the site that made it.

**Fix.** A resumed export that finds no such snapshot at the primary looks at the site of its cluster file. One that runs during the switchover still ends, and goes on when it is run again with the file of the former primary.

**Test.** `an_export_goes_on_at_the_site_that_has_its_snapshot_after_a_switchover`.
