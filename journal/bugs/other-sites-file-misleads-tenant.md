# other-sites-file-misleads-tenant

**As it stands:** open. A tenant whose cluster file names a site that is not the primary is judged by that site's table, which may be out of date. No row is shown or changed wrongly.

**Found by** an independent test of tenants at two sites. A valid tenant got error 6000 with a standby's file during the first seeding, and so did one that was added after a failover, with the old site's file. One that was revoked after the failover got no error with that file, and waited until its timeout.

**Cause.** A node refuses a tenant's connection by its own table before it gives a view, so the client never learns of the other site (`rpc/src/callee.rs`). And `Distant::follow_views` takes the other site's refusals for silence.

**A fix to try.** A site that is not the primary could name its peer in the refusal, and the client ask there. That changes the handshake, and shows a revoked certificate the other site's addresses. A client that waits for the primary should fail once most of that site's nodes refuse it. Neither has been tried.

**Test.** `a_tenant_added_after_a_failover_finds_the_primary_with_the_old_file` is expected to fail.
