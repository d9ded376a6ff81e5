# detach-before-upgrade-locks-tenants-out

**As it stands:** fixed. After a `detach` and an `attach` beside a primary of protocol 11, the standby's tenants stayed suspended, and a later switchover locked them all out.

**Found by** an independent test of the fixes for standbys, on real processes.

**Cause.** `detach` suspends the standby's tenants, and only a primary of the new release ended that with the next seeding. A standby is upgraded before its primary.

**Fix.** The standby's own sequencer ends the suspension, with the first batch of a seeding. `detach` suspends nothing at a site that still has nodes of protocol 11, and says so.

**Cost.** Such a site keeps the old rights, as with the last release's command, until it is finalized and hears from the primary. One that is rolled back while it is suspended, and is seeded then, needs `tenant resume` after its upgrade.

**Tests.** `a_detachment_leaves_no_suspension_that_the_standbys_release_cannot_end` failed before. `seeding_ends_a_standbys_suspension_without_the_command` fails if the standby does not end it, as no primary does now.
