# readdress-splits-cluster

**As it stands:** fixed. A `readdress` that missed most seeds left two histories, neither of which could serve, and could not be run again.

**Found by** an independent test of the operator's tools.

**Cause.** The command told each node once. The others follow to a child beside their founding only if most seeds have, since it may be a clone.

**Fix.** The command goes on telling the nodes that have not answered, and does not end before most seeds have. And if it cannot plan a new founding, it completes an earlier one whose coordinators or logs are still in the parent. Those of a clone never are.

**Left.** A second command does not complete a `force-recover` at new addresses, nor a `readdress` that missed only seeds with no role.

**Test.** `a_readdress_that_misses_most_seeds_is_completed_by_itself_or_by_the_next`.
