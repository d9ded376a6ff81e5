# one-log-acknowledges-twice

**As it stands:** fixed. A commit was acknowledged with two copies, and lost.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** The sequencer was cut off with two of four logs, and went on acknowledging commits.

**Cause.** Nothing checked which node a connection had reached. The sequencer counted replies to `Append`, and one log answered on two connections.

**Fix.** [Only the node whose address was dialled can answer](../addressees.md).

**Test.** `no_node_answers_for_another_and_the_right_one_is_reached_once_the_record_expires`, which tests the rule for every request, and not this effect by itself.

**Cost.** One small frame for each connection.
