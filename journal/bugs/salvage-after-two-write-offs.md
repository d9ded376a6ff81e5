# salvage-after-two-write-offs

**As it stands:** fixed. After two write-offs of one range, `salvage load` of the older store kept the newer store's values out for good.

**Found by** reading, in an independent test of the operator's tools.

**Cause.** A load read a newer store in place of the named one only if no write-off lay between them, since otherwise the newer lacks the earlier rows. And a load replaces nothing, so the first to be loaded won.

**Fix.** For each key, a load takes the newest store before each write-off, and loads the latest of those first.

**Cost.** Loading the older store also loads the newer one's rows, in the ranges that both have. The command names that store.

**Test.** `after_two_write_offs_the_older_store_does_not_hide_the_values_of_the_newer` failed before.
