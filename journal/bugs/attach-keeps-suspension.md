# attach-keeps-suspension

**As it stands:** fixed. If a detached standby was attached while the link was down, it became ready with its tenants still suspended, and a switchover locked them all out.

**Found by** an independent test of changes of site, on real processes. It came with the fix of [forced-failover-undoes-revocation](forced-failover-undoes-revocation.md).

**Cause.** The command ended the suspension by a commit at the standby, which had to wait for the primary's batches.

**Fix.** The first batch of the seeding ends it, and the command commits nothing there. The standby does that itself, since [a primary of protocol 11 would not](detach-before-upgrade-locks-tenants-out.md).

**Test.** `seeding_ends_a_standbys_suspension_without_the_command` fails if the seeding does not end it.
