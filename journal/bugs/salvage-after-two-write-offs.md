# salvage-after-two-write-offs

**As it stands:** fixed. After two write-offs of one range, `salvage load` of the older store kept the newer store's values out for good.

**Found by** reading, in an independent test of the operator's tools.

**Cause.** A load read a newer store in place of the named one only if no write-off lay between them, since otherwise the newer lacks the earlier rows. And a load replaces nothing, so the first to be loaded won.

**Fix.** A load leaves out a key for which a later write-off's store has another value, and names that store. The first fix loaded that store instead, which was [a bug](salvage-loads-unseen-store.md).

**Cost.** The later store is read too, and needs a load of its own.

**Test.** `after_two_write_offs_the_older_store_does_not_hide_the_values_of_the_newer` failed before.
