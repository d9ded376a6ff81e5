# tenant-status-false

**As it stands:** fixed. `status` told a tenant `DEGRADED` on a healthy cluster.

**Found by** a review of tenants. It had only a note in the guide.

**Cause.** The client judged health from figures that had been zeroed for it.

**Fix.** The node judges before it redacts, and the text leaves out what is hidden.

**Test.** `a_tenant_is_told_whether_the_cluster_is_healthy`.
