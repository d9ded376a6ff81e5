# swap-waits-behind-payloads

**As it stands:** open. With narrow links from the controller's node and a dead coordinator, commits stopped for 11 to 18 s.

**Found by** an independent record of clients' requests after the last fixes, on real processes. It breaks G1 and G23, and lost nothing.

**How it shows.** The controller's node is a proxy. Its links to two coordinators that are logs narrow to 250 to 500 kB a second under commits of 90 kB, and a third coordinator dies. It is a race, and showed in 3 runs of 37. Once, narrow links from both proxies were enough.

**Cause,** by reading. Only the sealing is watched for queues. The swap of the cluster state waits behind dead payloads, for up to ten seconds.

f7c7f3d5 passed 8 runs of 8, which is too few to say that the bug is new. No fix has been tried, and no test in the suite shows it.
