# upgraded-twice

**As it stands:** fixed. A node adopted another cluster's store, and erased it.

**How it showed.** [A review](../four-rules-review.md) took both identity files from a node that had been upgraded, and gave it another cluster's `live` from before the upgrade, without its `owner-…` file.
The store was never served. But the logs no longer reached back to it, so it passed for an outdated store of the node's own, and was erased.

**Cause.** Only the identity said that [adoption](../store-identity.md#adoption) was over. Without it, the folder was just what an upgrade finds.

**Fix.** The label says so too: its name then ends in `-with-headers`, which 3cd6cf4 and 7f152596 never wrote. A node without an identity goes by that, and moves a store without a header to `storage/unknown-N`.
A node that loses its identity before the upgrade has the old label, and keeps its id and its store. An intact identity decides alone, so a folder that is put back from before the upgrade is upgraded again.

**Options that lost.** A marker file is one more kind of file, and takes room on a full disk. Never erasing a store that was adopted on no evidence needs a new format of the header, and a second rule in the gate.

**Tests.** `an_upgraded_node_that_loses_its_identity_adopts_no_store_without_a_header`. The mutant is `identity-label-forgets-upgrade`.
A first form of the story passed without the fix: its cluster was younger than the foreign store's.

**What is left.** The label is renamed at a start. After an upgrade on a disk with no room for headers, that is the first start with room.
