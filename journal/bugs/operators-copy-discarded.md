# operators-copy-discarded

**As it stands:** fixed. It deleted a copy that the guide has an operator make, if that was made beside the original.

**How it showed.** It was found by reading. A folder `storage/quarantine.bak` was deleted with `storage/quarantine`, as after a write-off, when it has the last of some rows.

**Cause.** The engine took every folder whose name begins with `quarantine` or `set-aside-` for its own.

**The first fix** took only the names that the engine itself gives. That left a copy named `quarantine.2`.

**The fix as it stands.** [A store's header](../store-identity.md) names the folder in which the node has put it. One that is found in another is a person's copy, which is reported, and never served or erased.

That left a folder named `trash`, by way of which stores were erased, and which every start removed unread. That name is now `.half-erased-by-ledgerline`.
A `trash` that a crash of an earlier release has left stays until a person deletes it.

**Tests.** `a_copy_and_a_foreign_store_in_quarantine_are_neither_served_nor_erased` and `only_the_names_that_a_node_gives_are_places`. The mutant is `header-copy-taken`.

**What no system can reach.** A copy that was named `quarantine.2` before the first start under this release. Earlier releases left just such folders themselves, with the same files.
