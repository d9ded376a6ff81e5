# salvage-keeps-older-rows

**As it stands:** partly fixed. Loading two stores in the order of their list kept the older values, and left out the newer.

**Found by** an independent test of the operator's tools.

**Cause.** `load` never replaces a value, and cannot tell one that was salvaged from one that was written since. It looked at no other store.

**Fix.** `load` asks all nodes for their stores, and reads each key from the newest that has it, unless a write-off of that key lies between the two. So an older store revives no deleted row either. It refuses while a node that is known to have rows set aside is down. To refuse every store but the newest was the other option, but three owners that stop together nearly always differ by a few batches.

**Left.** An owner that first comes back after a load is unknown to it. Its own load replaces nothing, but counts the values that differ, and says to compare them before it is discarded.

**Test.** `loading_the_older_of_two_stores_gives_the_rows_of_the_newer`.
