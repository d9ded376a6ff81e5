# one-host-misses-its-tail

**As it stands:** open. With five times more data than memory, one host misses a p99 of 25 ms, and the median that S11 promises. No answer is wrong.

**Found by** `ledgerline-bench real-conditions`. [The journal](../stalls-beyond-memory.md) traces the stalls to the disk, and shows that admission passes them on to readers. [The results](../../docs/results.md) have the figures. Part of the median is the price of stretched rounds.

**Test.** Only that benchmark shows it.
