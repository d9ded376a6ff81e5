# sockets-linger

**As it stands:** fixed.

**How it showed.** 100 databases that were opened and destroyed left 300 descriptors.

**Cause.** Each connection's task kept its peer alive until the connection had been idle for 30 s. The test of this waited a minute.

**Fix.** When the last handle of a peer is dropped, its connection closes as soon as no call is open and nothing is unsent.

**Test.** `a_database_that_is_dropped_closes_its_connections_at_once`.

**Cost.** None.

**Second reader.** Destroyed databases, transactions and futures in random order: with watches waiting, with commits in flight, and with one or all nodes frozen. Five seconds later no descriptor was left.
