# resolver-ranges-ignore-cost

**As it stands:** open. Long keys on one side can leave one resolver full and another idle for good.

**Found by** a story of [roles that follow the load](../shape-by-load.md).

**Cause.** The resolvers' bounds are cut by the number of conflict ranges, and not by what those cost (G31).

**A fix** would weigh the sample by cost. It has not been tried, and no test keeps the case.
