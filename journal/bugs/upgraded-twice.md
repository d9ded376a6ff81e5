# upgraded-twice

**As it stands:** fixed. A node adopted another cluster's store, and erased it.

**How it showed.** [A review](../four-rules-review.md) took both identity files from a node that had been upgraded, and gave it another cluster's `live` from before the upgrade, without its `owner-…` file.
The store was never served. But the logs no longer reached back to it, so it passed for an outdated store of the node's own, and was erased.

**Cause.** Only the identity said that [adoption](../store-identity.md#adoption) was over. Without it, the folder was just what an upgrade finds.

**Fix.** The label says so too: its name then ends in `-with-headers`, which 3cd6cf4 and 7f152596 never wrote. A node without an identity goes by that, and moves a store without a header to `storage/unknown-N`.
A node that loses its identity before the upgrade has the old label, and keeps its id and its store. An intact identity decides alone, so a folder that is put back from before the upgrade is upgraded again.

**On a full disk.** At first the label was renamed only at a start, and headers that had not fitted were tried again only when a store was opened or moved. So a node that got room later stayed open to the bug until it restarted.
It now tries the headers every second. Once they are written it renames the label and saves both identity files, and repeats that too until it succeeds.
The label cannot go before the headers: a node that then lost its identity would disown its own store.

**Options that lost.** A marker file is one more kind of file, and takes room on a full disk. Never erasing a store that was adopted on no evidence needs a new format of the header, and a second rule in the gate.

**Tests.** `an_upgraded_node_that_loses_its_identity_adopts_no_store_without_a_header` and `a_node_that_was_upgraded_on_a_full_disk_adopts_no_second_store`.
The mutants are `identity-label-forgets-upgrade` and `identity-label-waits-for-restart`.
A first form of the story passed without the fix: its cluster was younger than the foreign store's.

**The limit.** Until the label is renamed, a store without a header that is put in the place of the node's own is adopted. That lasts while the disk has no room, or until the next start if the node dies between the last header and the rename.
No system can tell that store from the node's own:

1. In that time the upgrade has recorded nothing about the stores, except in their headers and the identity files. The swap takes the header away with the store, and the identity files are lost.
2. What is left to say whose `live` is, is the label of 7f152596, an `owner-…` file that names the node or none, and a store without a header. Byte for byte, 7f152596 leaves the same when a node loses its identity, with no owner file if its disk was full.
3. Such a store has rows, a batch number and a version, and names no cluster. Once the logs no longer reach back to it, any rows at any earlier position could be an outdated copy of this cluster's.

So a rule must treat both alike, and an upgrade must take the node's own. To keep every outdated store that was adopted would not tell them apart either, and a full disk would then never heal without an operator.
[The runbook](../../docs/runbooks.md) states the limit.
