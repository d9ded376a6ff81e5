# saved-export-called-damaged

**As it stands:** fixed. An export with a byte-order mark or a blank line was called damaged.

**Found by** an independent test of exports.

**Cause.** Each line went to the JSON parser as it was.

**Fix.** Both are skipped. The checksum still covers every row.

**Test.** `an_export_that_an_editor_has_saved_is_loaded`.

**Cost.** None.
