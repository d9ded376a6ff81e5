# last-copy-in-second-quarantine

**As it stands:** open. It is what the fix of [second-quarantine-not-served](second-quarantine-not-served.md) left, and takes faults on all three replicas.

**How it shows.** In the simulator. A node's first store has a bad block, and its fresh store has copied those rows, but the rebuild has not ended. The other two replicas are lost. Then one read of the fresh store fails.
The rows stay unavailable after that error has passed. `status` says that the shard has no copy up, and points to `force-recover`. Nothing is deleted: on a real disk the rows would be in `storage/quarantine-2`, which is never served.

**Cause.** `Quarantine::may_take_new_store` takes a range for served if the first store holds it. That store is in quarantine because it cannot read some of what it holds, and nobody knows which parts.

**What is left to try.** No fix has been tried. To ask the others about every range would keep the second store closed whenever all replicas are rebuilding, which widens [second-stores-not-repaired](second-stores-not-repaired.md).
The first store could read each range before it is relied on. Serving every quarantined store would mend both bugs.

**Test.** `a_fresh_store_serves_the_last_copy_of_a_row_after_a_read_error_that_passes` is expected to fail. `a_fresh_store_serves_the_last_copy_of_a_row` is the same without the failed read, and passes.
