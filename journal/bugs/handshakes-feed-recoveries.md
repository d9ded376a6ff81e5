# handshakes-feed-recoveries

**As it stands:** open. With TLS, many clients that start at once cause recoveries in a sound cluster.

**Found by** an independent test of many clients, on 252a0406. It has no test in the suite yet.
