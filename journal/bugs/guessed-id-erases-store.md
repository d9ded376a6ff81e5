# guessed-id-erases-store

**As it stands:** fixed. It was what [copied-label-erases-store](copied-label-erases-store.md) and [unopened-store-gets-new-id](unopened-store-gets-new-id.md) had left.

**How it showed.** A second reader showed both in the simulator, on the last replica of a shard. With the label of a node that was down, it erased its store.
With no file left in its folder, and a store that could not be opened, it joined as a new node and deleted that store.

**Cause.** A node that has lost its identity guesses its id. Storage then let go of whatever the shard map does not give to that id.

**Fix.** Such a node makes the empty file `unidentified-store`. While that is there, storage takes no assignment, and so drops, wipes and discards nothing (`storage/unidentified.rs`).
It goes on once all that it has, and is not assigned, is served by a node that the map names for it and that runs under that id. A store that cannot be read counts as having every key.
Meanwhile it follows the logs and answers reads, and its log says why it waits. A write-off ends the wait too.

**Options that lost.**
- To refuse a store that cannot be opened: see [leftover-store](leftover-store.md).
- To refuse a label whose id the cluster lists at another address. A controller forgets those, and the folder may have moved.

**Tests.** `a_node_with_the_label_of_one_that_is_down_does_not_erase_its_last_copy` and `a_store_that_cannot_be_opened_in_a_bare_folder_is_kept_whether_or_not_others_serve_every_shard` failed before.
`stores_of_unknown_nodes_hold_up_no_write_off` looks for a wait without end. The mutant is `identity-guess-believed`.

**Cost.** Until then the node counts as no copy, and takes no shards. With a store that cannot be read it asks about every shard, one after another, which should take minutes at 100,000. That was not measured.
There is one new empty file, which earlier releases ignore. No message changes.

**Second reader,** by running. A store in a bare folder that could not be opened was deleted once this cluster served all its keys, although it may have been another cluster's.
It is now renamed to `storage/unknown-1` and so on before the node joins, and only a person deletes it. So its space stays taken. The test is `a_store_that_cannot_be_opened_in_a_bare_folder_is_never_deleted`.
