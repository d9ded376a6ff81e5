# redials-keep-cluster-down

**As it stands:** open. After a restart with TLS, the handshakes of 2,000 clients keep the nodes too busy to serve.

**Found by** an independent test of many clients, on 252a0406. It has no test in the suite yet.
