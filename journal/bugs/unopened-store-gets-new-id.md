# unopened-store-gets-new-id

**As it stands:** fixed. It was what [unread-identity-erases-store](unread-identity-erases-store.md) had left.

**How it showed.** In the simulator, the last replica of a shard lost its identity files, and its store could not be opened. The node deleted that store as soon as it had read the shard map.
Such a store is promised to be kept until the node has its shards again, since a person may save it: it may lack no more than its file `CURRENT`.

**Cause.** A node whose identity had been removed took the id in its label only if it had a store that *opened*. Under a new id it has no shard to wait for.

**Fix.** Whatever is in quarantine or set aside counts as a store (`find_stores` in `storage/persist.rs`).

**Test.** `a_last_copy_that_cannot_be_opened_is_kept_although_its_identity_is_removed` failed before. Files that were set aside have no test.

**Cost.** If the label names no node, such a folder is refused until its `storage` is removed, as the guide says.

**What that left.** A folder that had lost its label too still joined as a new node. It [is refused now](bare-store-is-not-refused.md), and the id is read from [the store's header](../store-identity.md) without opening the store.

**Second reader.** By running, such a node deleted its store: [guessed-id-erases-store](guessed-id-erases-store.md). By reading, the only new refusal is the one under Cost.
