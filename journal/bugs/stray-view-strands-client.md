# stray-view-strands-client

**As it stands:** fixed. In a cluster with a standby, a client that first met a node with another run's folder got error 6000 even after that folder was emptied.

**Found by** an independent test of the clients' fixes.

**Cause.** The fix of [new-client-misses-failover](new-client-misses-failover.md) believed a first view without a controller if it named another site.

**Fix.** Such a view is not believed. Until the client has one that is, it only watches the other site that this one names.

**Test.** `a_client_that_first_meets_a_copys_folder_goes_on_in_a_cluster_with_a_standby`.
