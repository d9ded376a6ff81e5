# memory-budget-passed

**As it stands:** open. A node can take more than `--memory`.

**Found by** measurements of [the footprint](../footprint.md) and of [restores](../ingestion.md). D6 used to exempt these cases.

**Cause.** Change feeds, connections and a rebuild's second window are outside the shares. A commit of 10 MB, or a backup's file of 16 MiB, is held whole even on a node of 128 MiB. [The guide](../../docs/memory.md#where-the-budget-can-be-passed) has the amounts, and [payloads-pass-budget](payloads-pass-budget.md) is a related bug.

**A fix** would charge the first three to a share, and read files in pieces. It has not been tried, and no test demands it.
