# nested-import-refuses-fresh-cursors

**As it stands:** fixed. After an import of a nested store alone, fresh cursors of the store around it got `SyncAfresh`.

**Found by** an independent test of the clients.

**Cause.** A store was judged by all keys under its prefix.

**Fix.** It is judged by the range of its own rows.

**Test.** `the_restore_of_a_nested_store_ends_no_cursor_of_the_one_around_it`.
