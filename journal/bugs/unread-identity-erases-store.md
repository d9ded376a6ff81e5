# unread-identity-erases-store

**As it stands:** fixed. It lost all data of a shard, and took two bad blocks on each of its three machines, which could be passing.

**How it showed.** A second reader showed it in the simulator. After a power cut, no machine could read the first block of `identity.0` or `identity.1`. Every store was sound, and two seconds later every store was erased.

**Cause.** A node whose identity was damaged [went on as a new one](leftover-files.md), and wrote the new id over the old. The shard map gives a new id nothing, so its store dropped all that it held, even if that was the last copy.

**Fix.** The label's name has the node id too: `founding-FOUNDING-of-CLUSTER-node-NODE`. A node whose identity files are there, and neither intact, goes on under that id (`node/identity.rs`).
So does one whose identity files have been removed, if it has a store. If the label names no node, a folder with a store is refused.

**Option that lost.** Putting such a store in quarantine would keep the rows, but no owner of theirs would ever run again.

**Test.** `stores_outlive_identities_that_cannot_be_read_at_a_start` failed before, on six of six seeds. The mutant is `identity-label-has-no-node`. On real processes, with both files unreadable on three machines, ce14c02 erased all three stores, and dcbc1ea kept every row.

**Cost.** A label that is made by hand must name the node's own id, or else the operator must remove the store. One that is copied from another folder as it is gave two nodes one id: [copied-label-erases-store](copied-label-erases-store.md).

**What that left.** A node of 3cd6cf4 still erased its store, but cannot be part of a cluster of this release. A store that could not be opened did not count as one: [unopened-store-gets-new-id](unopened-store-gets-new-id.md).
The id is now in [the store's header](../store-identity.md) too, so a label that names no node is enough.

**Second reader.** By running, three things, which are fixed:

- Removed identity files still erased a sound store: `stores_outlive_identities_that_are_removed`. By reading, so did the label that the guide had an operator make: `a_store_whose_label_names_no_node_is_refused`, on a real process.
- The fix made a coordinator that had lost identity and register count as an old disk, not a blank one. Three of them that had lost their logs too went back to an earlier generation, and an acknowledged commit was lost in silence. That is one fault too many, but it had stopped the cluster before.
  Such a node is blank again: `three_coordinators_that_lose_identity_and_register_roll_nothing_back`, with the mutant `coordinator-without-identity-is-old`.
  Its identity is not saved until it learns a cluster state, so a restart before then changes nothing. A crash between that save and the register's makes it an old disk.
- Such a node did not mark its store as inherited when it moved to a forced founding, and the store was now kept. That brought back [dropped-leap-blocks-recovery](dropped-leap-blocks-recovery.md):
  `a_store_that_had_leapt_holds_up_no_recovery_if_its_node_has_lost_its_identity`.

Only by reading: with two bad machines the old id is safe, since no restarted coordinator or log trusts its disk. 3cd6cf4 ignores the label, and a later start renames it to the id in the identity.
A label with no id that cannot be renamed leads to the refusal at worst. The markers are names, so no bad block hides them. A coordinator that loses only its register counts as an old disk, as it always did, and starts from the cluster state in its identity.

**Second reader** of those three changes, by reading and by running their stories. Nothing was found. A first start and an upgrade have a saved identity before any role runs, so neither counts as having lost it.
A node with no cluster state marks its store on moving to any founding that was ever forced. That only hides the store's position until its next batch.

**The last two gaps** are closed. A member saves its register before an identity that names it as one. So a member that finds no register has lost it, and counts as blank, also after a crash between the two saves.
The test is `three_coordinators_that_have_lost_only_their_registers_prove_nothing`.
