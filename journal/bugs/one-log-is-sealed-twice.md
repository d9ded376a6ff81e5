# one-log-is-sealed-twice

**As it stands:** fixed. One log's seal counted for two, so two generations committed.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** A controller that reached one of four logs recovered, while the old sequencer went on with three. Replicas then differed.

**Cause.** Nothing checked which node a connection had reached. A recovery filed each reply to `Seal` under the member that was asked.

**Fix.** [Only the node whose address was dialled can answer](../addressees.md).

**Test.** `a_minority_that_takes_one_node_for_all_the_others_commits_nothing`.

**Cost.** One small frame for each connection.
