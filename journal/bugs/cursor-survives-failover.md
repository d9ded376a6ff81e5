# cursor-survives-failover

**As it stands:** fixed. A device went on from a cursor that a failover had dropped, and a query missed a record.

**Found by** an independent test of clients and layers.

**How it showed.** The store had notes 1 to 4, and the device 2 to 5, for good.

**Cause.** `Transaction::continuity` knew only of restores. The same held after `force-recover`, a write-off and `destroy`.

**Fix.** One function accepts a cursor (`check_cursor` in `layers/src/records/history.rs`), on three kinds of evidence.

- `continuity` now also refuses a version that a failover or a forced recovery has leapt over, or that the cluster has not reached. A write-off leaves a notice, as an abandoned restore does.
- `destroy` leaves a row with its stamp.
- The record that a cursor names must exist, and be no older than the cursor.

**Test.** The stories of `staged/incidents/layers/histories.rs`, and `no_cursor_outlives_the_records_that_its_device_has`. The mutant `layers-dropped-cursor-accepted`.

**Cost.** A sync reads one more key beside its page, and one more row in it. A destroyed store keeps one row. A device that is ahead of a standby's or a snapshot's version is told there to sync afresh.

| not taken | why |
|---|---|
| A notice for each failover | Every device would sync afresh, and not only those that saw what was dropped |
| The version of a store's first save, in place of the row of `destroy` | An empty store could not be told from a destroyed one, and each new record would cost a mutation |

**What an independent test of the fix found.**

- A standby that had been forced, seeded again and made the primary refused good cursors for ever. A forced recovery now counts only if the site was not seeded after it: `a_forced_recovery_drops_nothing_of_a_history_that_was_seeded_afterwards`.
- Only the forced site knew of its forced recovery: see [switchover-forgets-forced-recovery](switchover-forgets-forced-recovery.md).
