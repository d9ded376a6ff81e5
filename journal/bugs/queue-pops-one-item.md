# queue-pops-one-item

**As it stands:** fixed.

**How it showed.** Three pops under `try_join_all` returned `a`, `a`, `a`, and committed.

**Cause.** As in [index-stale-after-two-saves](index-stale-after-two-saves.md): each scan began before any pop had cleared its item. So did pops in a row without `snapshot_read_your_writes`,
and pops in two transactions if one had a handle without write conflicts.

**Fix.** A pop claims its item, and conflicts over it, inside `exclusively`. If all that it has read are claimed, it reads on, twice as far each time.

**Tests.** `pops_at_once_in_one_transaction_take_different_items` on real processes, `pops_at_once_take_the_oldest_items_once_each` on both stores, and `no_option_lets_an_item_be_taken_twice`.

**Cost.** N pops at once take about log N rounds of reads.

**Found by a second reader.** [layer-call-overtaken](layer-call-overtaken.md). Random pops that overlap, are dropped and are retried (`incidents/layers/jumble.rs`) took each item once.
