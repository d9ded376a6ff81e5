# The redesigned store, checked from outside

**As it stands:** the runs below are planned.

## The question for one machine of 32 cores

Does a wide pipeline keep its promises on real processes, with power cuts under tens of thousands of commits in flight? Do a backup's late parts, the logs' borrowed memory,
the resolvers' settling ranges and the engine's flushes of deltas? And does every scenario pass on this code? Such a cluster has 28 nodes, and its load takes as many cores again as eight shared ones have.
