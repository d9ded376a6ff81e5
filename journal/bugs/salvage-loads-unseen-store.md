# salvage-loads-unseen-store

**As it stands:** fixed. After two write-offs of one range, `salvage load` of the older store also loaded the newer one, and so brought back a deleted row that `salvage print` had not shown. No release had it.

**Found by** an independent test of the fix of [salvage-after-two-write-offs](salvage-after-two-write-offs.md).

**Cause.** That fix loaded the later write-off's store first, so that older values could not keep its own out.

**Fix.** A later write-off's store is only compared. A key for which it has another value is left out, and the command fails and names that store once it has loaded the rest.
A newer store of the *same* write-off is still read in place of the named one, but the command now says so before it asks.

**Cost.** Each write-off needs a load of its own.

**Test.** `after_two_write_offs_the_older_store_does_not_hide_the_values_of_the_newer` now demands that no row of the other store is loaded.
