# guessed-id-erases-store

**As it stands:** fixed. It was what [copied-label-erases-store](copied-label-erases-store.md) and [unopened-store-gets-new-id](unopened-store-gets-new-id.md) had left.

**How it showed.** A second reader showed both in the simulator, on the last replica of a shard. With the label of a node that was down, it erased its store.
With no file left in its folder, and a store that could not be opened, it joined as a new node and deleted that store.

**Cause.** A node that has lost its identity guesses its id. Storage then let go of whatever the shard map does not give to that id.

**Fix.** After each start, a node erases nothing that it is not assigned until others serve it: see [unassigned-last-copy-erased](unassigned-last-copy-erased.md).
At first only a node that had lost its identity did that. It noted so in the empty file `unidentified-store`, and took no shards meanwhile.

**Options that lost.**
- To refuse a store that cannot be opened: see [leftover-store](leftover-store.md).
- To refuse a label whose id the cluster lists at another address. A controller forgets those, and the folder may have moved.

**Tests.** `a_node_with_the_label_of_one_that_is_down_does_not_erase_its_last_copy` and `a_store_that_cannot_be_opened_in_a_bare_folder_is_kept_whether_or_not_others_serve_every_shard` failed before.
`stores_of_unknown_nodes_hold_up_no_write_off` looks for a wait without end. The mutant is `identity-guess-believed`.

**Cost.** As for that bug. No message or format changes.

**Second reader,** by running. A store in a bare folder that could not be opened was deleted once this cluster served all its keys, although it may have been another cluster's.
It is now renamed to `storage/unknown-1` and so on before the node joins, and only a person deletes it. So its space stays taken. The test is `a_store_that_cannot_be_opened_in_a_bare_folder_is_never_deleted`.

If the disk had no room for the empty file, the wrong id was saved all the same, and the next start erased the last copy: `a_node_with_a_wrong_label_does_not_erase_its_last_copy_after_a_start_on_a_full_disk`. There is no such file any more.
By reading, two such nodes that were each given a written-off shard would have waited for each other, and the word of a replica counted while only its quarantined store answered. Both went with the same change.
Forty crashes at random moments find nothing now: `a_node_with_a_wrong_label_does_not_erase_its_last_copy_however_often_it_crashes`.

**Second reader** of the move to `unknown-1`, on real processes. Another cluster's store without `CURRENT`, alone in a new node's folder, was deleted at de3fcf1, and is now kept with its rows. The node joins as a new one, and is not refused.
The story that was changed for this is stricter, by reading: it had demanded that the store be discarded in the end, and now demands that it stays.

**Since then** no id is guessed: it is in [the store's header](../store-identity.md). A store in a bare folder [is refused](bare-store-is-not-refused.md), and only one without a header goes to `unknown-1`.
The two stories about bare folders are now `a_nameless_store_is_kept_whether_or_not_others_serve_every_shard` and `a_nameless_store_that_cannot_be_opened_is_never_deleted`.
