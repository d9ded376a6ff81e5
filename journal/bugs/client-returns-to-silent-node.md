# client-returns-to-silent-node

**As it stands:** fixed. Beside one silent node, some feeds paused for many seconds, and a program's `ledgerline:long` transactions were refused.

**Found by** an independent test of the clients, on real processes.

**Cause.** Feeds, holds and requests about snapshots drew a random node for each try, which could be the silent one again, with twice the wait. Deletes of snapshots were held up so often that the program reached the limit of unnamed ones.

**Fix.** A client avoids a node for 20 s after it has failed any such request, unless all have (`cluster/any_node.rs`).

**Cost.** Every 20 s, the requests that try that node again still lose a second.

**Tests.** `feeds_do_not_go_back_to_a_silent_node` and `requests_about_snapshots_do_not_go_back_to_a_silent_node`.
