# upgrade-adopts-foreign-store

**As it stands:** fixed, as far as it can be. At the upgrade from protocol 9 or 10, a node takes any store without a header in its folder for its own. It no longer erases one.

**Found by** a test of misplaced folders: three `live` folders that were swapped before the upgrade were adopted where they lay.

**Cause.** Those releases wrote no owner into a store. See [adoption](../store-identity.md#adoption).

**What can be fixed.** No node can tell such a store from its own: [foreign-store-served](foreign-store-served.md) has the proof. It need not erase one, though.

**Fix.** An adopted header names no founding until the logs have borne the store out. One that they never do, since it is outdated or damaged, is set aside once the node has been refilled.

**Cost.** After that upgrade, an operator discards such a store with `salvage discard`, even if it was the node's own.

**Test.** `a_foreign_store_that_is_adopted_at_the_upgrade_is_not_erased`, and the mutant `adopted-store-erased`.
