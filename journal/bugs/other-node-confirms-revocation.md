# other-node-confirms-revocation

**As it stands:** fixed. A revocation was confirmed while the tenant could still read.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** `tenant confirm` said that every node enforced the new rights, while one was cut off.

**Cause.** Nothing checked which node a connection had reached. The reply to `ConfirmTenants` names no node.

**Fix.** [Only the node whose address was dialled can answer](../addressees.md).

**Test.** `no_command_takes_one_nodes_word_for_anothers`.

**Cost.** One small frame for each connection.
