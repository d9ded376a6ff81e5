# redials-keep-cluster-down

**As it stands:** fixed. After a restart with TLS, the handshakes of 2,000 clients kept the nodes too busy to serve.

**Found by** an independent test of many clients, on 252a0406: no commit for 75 s, under 4,000 to 6,000 dials a second.

**Cause.** A caller gives up after 2 s, and dials again. A node served each address's line oldest first, and did not look whether the caller was still there.
So once a line was 2 s long, all work went to callers that had left, and the line never shrank. Nodes' own dials waited in it too.

**Fix** (`runtime/src/real/handshake_turns.rs`). A caller that has hung up gets no handshake. One that has waited half a second stands back for newer ones, so each handshake is made for a caller with time left.
Nodes and operators say so in their first message, and have a line of their own. The first two rules also help against clients of earlier releases.

**Not chosen.** A longer back-off in clients: it would delay every return after an ordinary restart, and any fixed one fails with some larger crowd.

**Tests.** `a_caller_that_has_left_gets_no_handshake`, `a_newcomer_passes_callers_that_are_about_to_give_up` and `a_node_does_not_wait_for_a_crowd_of_clients` failed with the old order.

**On real processes** it is not confirmed yet. On a machine with much other work, the finder's script never reached its restart: the clients' start alone brought the storm.
Before the fix, `status` then got no answer for 40 s. After it, with half the processor time, `status` showed reads after 13 s, but the cluster was not well within the 40.

**Cost.** In a crowd, callers are not served in order of arrival. Each connection still needs its handshake, so a crowd still takes as long as those do.
