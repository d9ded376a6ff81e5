# proxy-confirms-with-two-logs

**As it stands:** fixed. A deposed proxy gave stale read versions.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** Cut off with two logs and a replica, it served an old value for as long as the test lasted.

**Cause.** Nothing checked which node a connection had reached. The proxy counted replies to `ConfirmUnsealed`.

**Fix.** [Only the node whose address was dialled can answer](../addressees.md).

**Test.** `no_node_answers_for_another_and_the_right_one_is_reached_once_the_record_expires`, which tests the rule for every request, and not this effect by itself.

**Cost.** One small frame for each connection.
