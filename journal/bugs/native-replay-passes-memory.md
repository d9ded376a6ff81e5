# native-replay-passes-memory

**As it stands:** fixed. Replay flushes when the store's memory is used up, into the disk's reserve if need be, and then drops the journal, which gives that room back. With not even a few megabytes free, a quarantined store waits for room.

**How it showed.** By reading, and then in tests. With 16 MiB, replaying 300,000 clears took 23 MB. A quarantined store with 4 MiB took 8 MB.

**Cause.** Replay flushes nothing. A clear costs a resident partition no memory, but in replay none is resident, and each clear takes 80 bytes beside its keys.

**Fix.** The journal's bound counts the memory of clears. Once memory is used up, the first pass only checks the remaining records, so a store that is refused is still unchanged. A second pass applies them and flushes. It joins no partitions, since one may only seem empty so far.
That alone took 4.4 MB of 4 MiB, because an appender's buffer and a record do not shrink with the budget. A quarantined store now leaves a third of its share for them.

**Test.** `replaying_many_clears_stays_within_the_memory` and `a_quarantined_store_opens_within_a_quarter_of_the_memory`. The twin opens with a new budget each time, so it runs the second pass under power cuts.
