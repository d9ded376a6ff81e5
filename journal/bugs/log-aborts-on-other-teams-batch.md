# log-aborts-on-other-teams-batch

**As it stands:** fixed. A log that was sent another team's batch aborted its process.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** With two teams of logs, a node ended with "the batch is another team's".

**Cause.** Nothing checked which node a connection had reached. The sequencer's requests for one log reached a log of another team.

**Fix.** [Only the node whose address was dialled can answer](../addressees.md).

**Test.** `no_node_answers_for_another_and_the_right_one_is_reached_once_the_record_expires`, which tests the rule for every request, and not this effect by itself.

**Cost.** One small frame for each connection.
