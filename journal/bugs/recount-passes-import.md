# recount-passes-import

**As it stands:** fixed. A `recount` that went on through an export and an import of its store set wrong counters.

**Found by** an independent test of the clients.

**Cause.** It relied on a mark in the store, which the import brought back.

**Fix.** Each step also demands that the store's history is unbroken since that mark.

**Test.** `a_recount_is_refused_after_a_restore_that_has_kept_its_mark`.
