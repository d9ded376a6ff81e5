# other-sites-file-misleads-tenant

**As it stands:** fixed. A tenant whose cluster file named a site that is not the primary was judged by that site's table, which may be out of date. No row was shown or changed wrongly.

**Found by** an independent test of tenants at two sites. A valid tenant got error 6000 with a standby's file during the first seeding, and so did one that was added after a failover, with the old site's file. One that was revoked after the failover got no error with that file, and waited until its timeout.

**Cause.** A node refused a tenant's connection by its own table before it gave a view, so the client never learned of the other site. And the client took the other site's refusals for silence.

**Fix.** A site that has stopped or is being seeded lets in a name that it has never known, with no rights and for two seconds at a time. A tenant that waits there for a primary fails while most of the other site's nodes say that it has no rights.

**Cost.** Such a site shows its view, with both sites' addresses, and its status to a certificate of the authority whose name it knows neither as a tenant nor as revoked.

**What still takes the primary's file.** A site that has suspended its tenants refuses all, and one that has stopped refuses a name that was reinstated since. A standby that lags knows a new tenant once it has caught up.

**Test.** `a_tenant_added_after_a_failover_finds_the_primary_with_the_old_file`, `a_tenant_finds_the_primary_with_the_file_of_a_standby_that_is_being_seeded` and `a_tenant_revoked_after_a_failover_is_refused_with_the_old_file` failed before.
