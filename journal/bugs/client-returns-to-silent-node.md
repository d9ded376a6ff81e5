# client-returns-to-silent-node

**As it stands:** fixed. Beside one silent node, some feeds paused for many seconds, and some ended with `TooFarBehind`.

**Found by** an independent test of the clients, on real processes.

**Cause.** Feeds, holds and requests about snapshots drew a random node for each try, which could be the silent one again, with twice the wait.

**Fix.** A client avoids a node for 20 s after it has failed any such request, unless all have (`cluster/any_node.rs`).
That was not enough for 180 feeds beside two silent owners: the third was full, and 94 feeds paused for over 12 s. So a feed that has met both silence and a drop turns to all nodes at once. The longest pause was then 5 s, and 6 s when the script of an independent test was run again.

**Cost.** Every 20 s, the requests that try that node again still lose a second.

**Tests.** `feeds_do_not_go_back_to_a_silent_node` and `requests_about_snapshots_do_not_go_back_to_a_silent_node`. The turn to all nodes has no test in the suite: it was measured on real processes.
