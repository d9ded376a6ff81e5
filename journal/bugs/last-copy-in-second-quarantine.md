# last-copy-in-second-quarantine

**As it stands:** fixed. It was what the fix of [second-quarantine-not-served](second-quarantine-not-served.md) left, and took faults on all three replicas.
The check that is described here has since been removed, with its mutant: [every quarantined store is served](second-stores-not-repaired.md), which also closes what it did not cover.

**How it showed.** In the simulator. A node's first store had a bad block, and its fresh store had copied those rows, but the rebuild had not ended. The other two replicas were lost. Then one read of the fresh store failed.
The rows stayed unavailable after that error had passed. `status` said that the shard had no copy up, and pointed to `force-recover`. On a real disk the rows would have been in `storage/quarantine-2`, which is never served.

**Cause.** `Quarantine::may_take_new_store` took a range for served if the first store held it. That store is in quarantine because it cannot read some of what it holds, and nobody knows which parts.

**Fix.** What both stores hold must now be read too, before the second is quarantined. The node fetches it from its first store as a copier would, at the present version. From a row that this cannot read, another server's live store must read on.
What the second store holds is taken from its manifest. If it cannot be opened, it is taken to hold everything. The old rule stays as it was, so no store is quarantined that was not before.

**Options that lost.**
- To ask only the others. A node with no other replica up could then never replace a damaged fresh store.
- To ask for all that is assigned. A row that no replica can read is what keeps a rebuild from ending, and would then keep every damaged fresh store too.
- To count the others' quarantined stores. One that is short of room is discarded on the word of two live stores, so they could rely on each other.
- To serve every quarantined store. That is the whole cure, and a much larger change: see [second-stores-not-repaired](second-stores-not-repaired.md).

**Tests.** `a_fresh_store_serves_the_last_copy_of_a_row_after_a_read_error_that_passes`, and the stories in `second_stores.rs`. Two of those keep a fresh store that cannot be opened or has a bad block, and two show that it is still replaced when it may be.
The mutant `disk-first-quarantine-unread` fails the first three on each of 40 seeds.

**Cost.** Before a second quarantine, the node reads as much as its fresh store holds. Meanwhile only the first store answers, and the trim point waits. No format or message changes.
A fresh store with lasting damage is now kept in more cases, which widens [second-stores-not-repaired](second-stores-not-repaired.md). That deletes nothing and hides nothing for good, so it is the lesser bug.

**What it did not cover.** A copy that had been read could still fail before the third store had copied it, whether it was the first store's or another server's. If it was the last that was served, only a person could get the rows out of `quarantine-2`, and without the later commits.
That took one more fault on top of those on all three replicas. The two stories `a_second_store_in_quarantine_serves_...` showed it.

**Second reader,** by reading only. Nothing was found. The check only adds a condition, gives up after ten failures in a row, and asks for a version that is a lower bound, so a long read does not outlive it.

**Second reader of the later fix.** Ran the case on real processes: reads of the only copy failed, its store became `quarantine.2`, and served the row as soon as the errors had passed.
Once the erased replicas were back, the rebuilds ended with every row right.
