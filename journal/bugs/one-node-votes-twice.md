# one-node-votes-twice

**As it stands:** fixed. One coordinator's vote counted for two, so both sides of a partition committed.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** The side with two of five coordinators elected a controller, and acknowledged commits were lost when the network healed.

**Cause.** Nothing checked which node a connection had reached. Paxos filed each answer under the member that was asked.

**Fix.** [Only the node whose address was dialled can answer](../addressees.md).

**Test.** `a_minority_that_takes_one_node_for_all_the_others_commits_nothing`.

**Cost.** One small frame for each connection.
