# store-erased-on-one-witness

**As it stands:** fixed. A quarantined store with a row's last good copy was erased on one node's word.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** Two owners had bad blocks in different rows. One erased its store although the other was never asked, and the third then lost its disk.

**Cause.** Nothing checked which node a connection had reached. The gate counted digests, which name no node.

**Fix.** [Only the node whose address was dialled can answer](../addressees.md).

**Test.** `no_node_answers_for_another_and_the_right_one_is_reached_once_the_record_expires`, which tests the rule for every request, and not this effect by itself.

**Cost.** One small frame for each connection.
