# readdress-reports-unavailable

**As it stands:** fixed. With a cluster file that named none of the new addresses, `readdress` succeeded, but said that the cluster was unavailable.

**Found by** [a review](../four-rules-review.md), on real processes.

**Cause,** by reading. The command waited for the cluster at the file's addresses alone.

**Fix.** It also asks the nodes that it has found, and says to correct the file.

**Test.** None has such a file. In one run with three real nodes, the command reported an available cluster after 3 s.
