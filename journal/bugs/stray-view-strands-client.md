# stray-view-strands-client

**As it stands:** open. In a cluster with a standby, a client that first meets a node with another run's folder gets error 6000 even after that folder is emptied.

**Found by** an independent test of the clients' fixes. It has no test in the suite yet.

**Cause.** The fix of [new-client-misses-failover](new-client-misses-failover.md), which was worse, believes a first view without a controller if it names another site. It should learn only that site from it.
