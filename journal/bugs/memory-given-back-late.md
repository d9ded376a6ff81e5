# memory-given-back-late

**As it stands:** fixed. After its budget fell, the engine could pass it by the buffers of a step of upkeep.

**Found by** CI: `memory_that_is_taken_back_leaves_the_heap` failed, as it did in 7 of 120 runs on a busy machine.

**Cause.** `lend` and the next write ended as soon as the layers fitted, although a step of upkeep could be under way. And what remained had been cut for the larger budget, so splitting it took twice its size.

**Fix.** When the budget falls, the store waits for that step, and evicts until there is room for two more copies of its largest layer.

**Cost.** A loan evicts up to about 4 MiB more.

**Test.** The same, unchanged. It passed 600 runs of 600 on the same machine.
