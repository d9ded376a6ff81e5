# push-then-pop

**As it stands:** fixed.

**How it showed.** `push` and then `pop` failed with `Unreadable`, with two older items in the queue.

**Cause.** Until the read version has come, a versionstamped key may sort anywhere, so the whole queue was unreadable. `MemoryStore` did not do that.

**Fix.** `pop`, `peek` and `RecordStore::changes` wait for the read version first. That alone was not enough in three cases. The client kept the wide range if it had indexed its writes
before the version came, and now indexes them again. The range began at the read version, which hid an item of that very version, and now begins above it. And `peek` and `pop_among` failed if they asked for more items than there were older ones.

**Tests.** `a_transaction_that_has_pushed_can_pop_an_older_item` on real processes, and `a_transaction_that_has_pushed_sees_just_the_older_items` on both stores.

**Cost.** The first scan of a transaction is sent a moment later, by the layer and not with the arrival of the read version.

**Second reader.** Thirty transactions that push, pop twice at once and conflict took each older item once: `consumers_that_push_first_and_conflict_take_each_older_item_once`.
