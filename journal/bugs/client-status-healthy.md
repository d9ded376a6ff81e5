# client-status-healthy

**As it stands:** fixed.

**How it showed.** Twenty seconds after every node was killed, the client status still said so.

**Cause.** It asked only whether a view had ever been received. The one test of it had a live cluster.

**Fix.** It asks for a read version, and is healthy if the cluster answers within two seconds, if only to say that it is overloaded. That also covers a client that is refused or broken, and a cluster that gives views and nothing else.

**Test.** `the_client_status_of_a_dead_cluster_is_not_healthy`.

**Cost.** The future is no longer ready at once: it takes a round trip, or two seconds.

**Second reader.** With one, two and all of three machines frozen, and with another cluster's id, it was not healthy, within two seconds. After each thaw it was.
