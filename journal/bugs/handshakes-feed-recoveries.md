# handshakes-feed-recoveries

**As it stands:** fixed. With TLS, many clients that started at once caused recoveries in a sound cluster.

**Found by** an independent test of many clients, on 252a0406: 9 to 18 recoveries, mostly for "cannot be reached by other machines".

**Cause.** A node's dial waited [behind the clients' handshakes](redials-keep-cluster-down.md). Every excuse for a late answer needed an open connection, so probes and roles took that wait for a failure. Each recovery then made more new connections.

**Fix.** Nodes pass the clients' line. And a connection that the peer's kernel has accepted shows that the link works: while its handshake goes on, for up to 4 s, neither probes nor roles blame the peer (`rpc/src/handshakes.rs`).
After one failed handshake that ends, until another succeeds. This part comes from [the work that did not land](../unlanded-work.md).

**Tests.** `slow_handshakes_of_nodes_that_get_roles_are_no_failure` failed without it, with one recovery after another. `a_log_whose_handshakes_never_end_loses_its_role` has the other side.

**On real processes** it is not confirmed yet. The finder's script had 18 recoveries before the fix. Its one run after it, on a far busier machine, gave up before it had started the clients.

**What is left.** Nobody sees a log's wait for its handshake with the sequencer, so by reading, that can still cost one recovery.

**Cost.** A node that sends heartbeats but finishes no handshake loses its role up to 4 s later.
