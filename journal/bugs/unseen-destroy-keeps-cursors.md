# unseen-destroy-keeps-cursors

**As it stands:** open. A tenant's devices keep the records of a store that was destroyed with an enclosing one, if the tenant may not read that one.

**Found by** an independent test of the clients, on real processes.

**Cause.** `destroy` marks [only its own store](enclosing-destroy-keeps-cursors.md), and `get_if_allowed` takes a mark that is denied for none. By reading, so it does one that is locked, or outside a snapshot.

**What is left to try.** Neither of these has been built.

| fix | cost |
|---|---|
| To refuse a cursor with no change behind it whenever a mark is hidden | Some always is for a tenant. Its devices would sync afresh after each edit of a store with one record, and at each sync of an empty one |
| The same, unless the store is older than the cursor. Each save would keep the least read version in a new row, by `Min` | One more mutation in each save. An empty store is still refused |

**Test.** `a_tenants_cursor_ends_with_an_enclosing_store_that_it_may_not_read` is expected to fail.
