# appends-slow-everybody

**As it stands:** open. One client that keeps appending a byte to large values slows all others. No answer is wrong, there is no recovery, and nodes keep to their memory.

**How it showed.** `sudo scripts/check-promises hostile "attacks=['small-appends']" seconds=15 memory_mib=2048`, at 39c3c95: five nodes with TLS, on eight quiet cores.
A client with one connection writes 2,048 values of 100 kB. It then keeps 5,000 commits under way, each of 25 `append_if_fits` of one byte to those. A hundred users, on other keys, kept **26%** of their commits, and five on a hot key of their own 7%.
With nodes of 256 MiB and 256 values, they kept 56% and 29%. One append in each commit gave 43% and 11%. Status said that storage was behind, or that the pipeline's processor was saturated.
Beside floods of small sets they kept 100%.

**Cause,** by reading, and not confirmed by a fix. A proxy weighs a commit by its bytes and its number of mutations (`work` in `proxy/transaction.rs`), and paces a heavy client's commits only above about 40 keys or 12 kB.
An append costs every replica as much as the value is long, which the proxy cannot know. So by the time that there is a backlog, storage has been given seconds of work, and the backlog slows everybody.
[appends-memory](appends-memory.md) bounded the memory of such commits, but not their time.

**To try.** Weigh `append_if_fits` as a large value would be, at least for a client that is already the heavy hitter. Look at the other operations whose result can be far longer than their operand: `byte_min`, `byte_max` and `compare_and_clear`. No fix has been tried.

**Test.** `small_appends_to_large_values_slow_nobody_else` is expected to fail. On three nodes, its users went from 1,000 commits a second to 119 on quiet cores, and to 105 on busy ones. The simulator charges nothing for storage's work, so it cannot show this, and the floods of `scripts/fuzz-cost bystanders` have no atomic operations.
