# salvage-keeps-older-rows

**As it stands:** fixed. Loading an older store first kept its values, and left out the newer.

**Found by** an independent test of the operator's tools.

**Cause.** `load` never replaces a value, and cannot tell one that was salvaged from one that was written since. It looked at no other store.

**Fix.** `load` asks all nodes for their stores, and reads each key from the newest that has it, unless a write-off of that key lies between the two. So an older store revives no deleted row either. It refuses while a node that is known to have rows set aside is down. To refuse every store but the newest was the other option, but three owners that stop together nearly always differ by a few batches.

**Second fix.** An owner that first came back after a load was unknown to it. So, as an independent test of the operator's tools found, was one whose store was still in quarantine. `load` now refuses wherever `list` fails: while a node is down and neither declared lost nor drained, or is opening, replaying or rebuilding a store.
`no_store_is_loaded_while_a_former_owner_has_yet_to_come_back` and `no_store_is_loaded_while_a_newer_one_has_yet_to_be_set_aside` test that.

**Why a late store replaces nothing.** Rows carry no versions, so a value that was loaded cannot be told from the same value that an application has written since. If a machine that was declared lost returns, its load only counts the values that differ.

**Test.** `loading_the_older_of_two_stores_gives_the_rows_of_the_newer`.
