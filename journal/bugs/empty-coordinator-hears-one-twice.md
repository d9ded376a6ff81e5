# empty-coordinator-hears-one-twice

**As it stands:** fixed. A coordinator with an empty disk voted after hearing only two others.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** It said that it had caught up, and its side of a partition recovered from an old cluster state.

**Cause.** Nothing checked which node a connection had reached. Catching up took any answer for the member's.

**Fix.** [Only the node whose address was dialled can answer](../addressees.md).

**Test.** `no_node_answers_for_another_and_the_right_one_is_reached_once_the_record_expires`, which tests the rule for every request, and not this effect by itself.

**Cost.** One small frame for each connection.
