# snapshot-not-erased

**As it stands:** fixed. A node kept a snapshot that had ended, until it restarted.

**Found by** the simulator, on seeds 840036932 and 840047700 of 80c322e9: two in about 50,000.

**Cause.** The store's persister saved the snapshot, and only then told the node of it. On one seed the store was quarantined in between, and on the other erased, since it had dropped every range. That drops the persister, but the disk finishes. A node looks for unknown snapshots only when it starts.

**Fix.** A task of the node waits for the disk, so the snapshot becomes known whatever happens to its store.

**Test.** `a_snapshot_whose_store_is_quarantined_while_it_is_saved_is_erased_at_its_end` failed before on ten seeds of ten. The refused work's seed 1799490161757200 had the same message, and cannot be replayed.
