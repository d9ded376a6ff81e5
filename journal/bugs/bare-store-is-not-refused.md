# bare-store-is-not-refused

**As it stands:** open. It breaks a promise of the guide, and loses nothing. It is what is left of [guessed-id-erases-store](guessed-id-erases-store.md).

**How it showed.** In the outside check. A node was started on a folder that had only another cluster's store, without its `CURRENT`. The guide says that a folder with data and no identity is refused.
The node deleted that store. Now it moves it to `storage/unknown-1` and keeps it, but it still joins.

**Cause.** Only a store that can be opened counts as data. [leftover-store](leftover-store.md) chose that so that a node whose whole disk has rotted heals by itself.

**Not tried.** To refuse it. That is a small change, but it undoes that healing, which three stories demand.

**Test.** `a_store_that_cannot_be_opened_in_a_bare_folder_is_refused` is expected to fail.
