# enclosing-destroy-keeps-cursors

**As it stands:** fixed. After `destroy` of an enclosing store, the devices of a store within it kept the destroyed records.

**Found by** an independent test of the clients.

**Cause.** `destroy` marks only its own store, and a sync read only its own store's mark.

**Fix.** A sync first looks for any change at or behind its cursor, which no `destroy` would have left. If there is none, it reads the marks of all stores that could enclose this one.

**Test.** `no_cursor_outlives_the_destruction_of_an_enclosing_store`.

**Cost.** In a store that is empty, or all of whose records have changed since the cursor, a sync reads one key for each byte of the prefix.

A mark that the reader may not see is [another matter](unseen-destroy-keeps-cursors.md).
