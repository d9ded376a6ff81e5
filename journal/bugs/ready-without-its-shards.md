# ready-without-its-shards

**As it stands:** fixed. `/ready` succeeded while a node was still copying the shards that it had lost.

**Found by** an independent test of the operator's tools.

**Cause.** It looked only at the applied version, and a blank store starts at the present.

**Fix.** A node is not ready while it has a store in quarantine, or lacks a shard that it has lacked since it started. Later moves to it do not count.

**Test.** `a_node_is_not_ready_until_it_has_copied_the_shards_that_it_started_without`.

**Second fix.** An independent test of the fix saw a node without its store say ready for 0.5 to 1.6 s, until it got its first assignment. A node that does not know its shards yet is now not ready. `a_node_without_its_store_is_not_ready_before_it_knows_its_shards` failed before.
