# rebuilt-primary-fails-waiting-clients

**As it stands:** fixed. If another cluster answered at a lost primary's addresses, clients that waited for the failover got error 6000.

**Found by** an independent test of the fixes for standbys, on real processes. It came with the fix of [other-sites-file-misleads-tenant](other-sites-file-misleads-tenant.md).

**How it showed.** The lost primary's machines were founded again, as the future standby, before the failover. A client with the standby's file was told to check its cluster file.

**Cause.** A client that waits for a primary took every refusal of the other site for its verdict.

**Fix.** Only the refusal of a tenant without rights counts, and only at a site that has stopped or is being seeded. A seeded standby judges tenants by its own table.

**Cost.** With the file of a standby that has not heard of its revocation, a tenant waits until its timeout. So does any client that the other site refuses for another reason.

**Test.** `clients_wait_for_a_failover_beside_another_cluster_at_the_primarys_addresses` failed before.
