# switchover-breaks-export

**As it stands:** partly fixed. After a switchover, an unfinished export could not go on, and was to be removed.

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** `export` follows the primary, and its snapshot stays at the site that made it.

**Fix.** A resumed export that does not find its snapshot at the primary looks at the site of its cluster file. One that runs during the switchover still ends, and goes on when it is run again.

**What is left** is [a known issue](../../docs/known-issues.md): with the file of the other site it is still told to begin anew. `an_export_goes_on_after_a_switchover_with_the_new_primarys_file` is expected to fail.

**Found by a second reader.** The first fix also went on after a failover, with commits that this had dropped. Such a version is now refused. It also missed the case in which both sites have a snapshot of that name.

**Tests.** `an_export_goes_on_at_the_site_that_has_its_snapshot_after_a_switchover` and `an_export_does_not_go_on_with_a_version_that_a_failover_has_dropped` each failed without its part.
