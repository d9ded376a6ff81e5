# reopened-quarantine-denied

**As it stands:** fixed. The second reader of [second-stores-not-repaired](second-stores-not-repaired.md) found it by reading.

**How it showed.** In the simulator, a write to a quarantined store failed, and so did opening it again. Meanwhile the node said that it did not have that store's keys. On that answer `force-recover` offers to write a shard off, if its other replicas are gone.

**Cause.** Only a store without a server counted as opening. After a failed write the server stays, and opens the engine itself.

**Fix.** Meanwhile too, the node answers `Overloaded` for keys that none of its other stores has.

**Test.** `a_node_does_not_deny_having_the_rows_of_a_quarantined_store_that_it_is_opening_again` failed before.

**Cost.** A write-off waits for such a node until its disk works, or it is stopped.

**Second reader,** by reading and by running the story. Nothing was found. The doubt ends when the engine opens, and reads that another store can answer do not wait for it.
