# check-compares-replica-with-itself

**As it stands:** fixed. `check` passed a damaged replica.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** It said that all replicas agreed. From another machine, it found the damage.

**Cause.** Nothing checked which node a connection had reached. Digests name no node.

**Fix.** [Only the node whose address was dialled can answer](../addressees.md).

**Test.** `no_command_takes_one_nodes_word_for_anothers`.

**Cost.** One small frame for each connection.
