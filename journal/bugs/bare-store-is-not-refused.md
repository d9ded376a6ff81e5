# bare-store-is-not-refused

**As it stands:** fixed. It broke a promise of the guide, and lost nothing. It was what was left of [guessed-id-erases-store](guessed-id-erases-store.md).

**How it showed.** In the outside check. A node was started on a folder that had only another cluster's store, without its `CURRENT`. The guide says that a folder with data and no identity is refused.
The node moved that store to `storage/unknown-1`, and joined.

**Cause.** Only a store that could be opened counted as data. [leftover-store](leftover-store.md) chose that so that a node whose whole disk has rotted heals by itself.

**Fix.** No store is opened to find out whose it is. A folder with any store, and neither identity nor label, is refused, and the message says what [the store's header](../store-identity.md) names.
A node whose disk has rotted still heals, as long as the name of its label is left.

**Test.** `a_store_that_cannot_be_opened_in_a_bare_folder_is_refused` was expected to fail. Three stories had demanded that such a node join. They now damage the store's header and leave the identity, and demand the same.

**Cost.** A node that has lost its identity, its label and its store's index all at once waits for an operator.
