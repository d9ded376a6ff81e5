# waiting-reads-hold-answers

**As it stands:** fixed, before any release had it.

**How it showed.** By reading the code. A storage server lets 6,000 to 12,000 cold reads wait, and counts 1 kB for each, because only the engine's eight threads ever had an answer in memory.
With reads by io_uring, 6,000 reads of 100 kB values made an engine of 16 MiB take 563 MB as gets, and 587 MB as scans of one row.

**Cause.** A scan made its whole answer before it queued for the ring. A group of gets went to the back of that queue after each wave, so all groups filled up together.
And a wave took a spare buffer, of any size, before it queued.

**Fix.** Answers that wait for the disk share a sixteenth of the engine's memory, from 2 to 16 MiB. A read that finds no room drops its answer, waits in order, and is then done by a thread.
A wave gets a buffer only as it enters the ring, and only one of its own size. The same reads now take 9 and 13 MB.

**Test.** `engine/tests/cold_crowd.rs`.

**Cost.** A semaphore and two small allocations for each cold read, which were not measured. Reads beyond the bound search twice, and do not fill the cache of values.
