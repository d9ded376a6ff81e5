# Reading values on the event loop

**As it stands:** the event loop submits cold reads of values to io_uring, and completes them itself ([`values/`](../crates/engine/src/values/mod.rs)). Threads take over where io_uring is forbidden.
A cache keeps values by their place on disk. All of it sits on a small [file trait](../crates/engine/src/files/mod.rs), so that any index can use it, on a real disk or a simulated one.

## The problem

At 7f152596, reader threads took 129 of the 733 µs that a save cost beyond memory. Once the index is in memory, all that is left for them is one `pread`, and the trip to the thread costs more than that.

## Threads or a ring

Random direct reads of 1,500 bytes from a file of 300 MB, through `Reader::run`, at 34a5f3aa. The two took turns, three runs each, on a VM whose cores and disk other work kept busy. CPU is the whole process's, with the kernel's.

| reads in flight | threads: µs of CPU a read | ring | threads: thousands a second | ring |
|---|---|---|---|---|
| 1 | 60 / 68 / 63 | 26 / 36 / 33 | 9.6 / 8.8 / 9.3 | 16.7 / 12.7 / 13.8 |
| 4 | 51 / 53 / 47 | 12 / 13 / 15 | 22 / 20 / 22 | 36 / 32 / 28 |
| 32 | 28 / 28 / 51 | 5.8 / 6.2 / 7.5 | 57 / 57 / 51 | 64 / 63 / 55 |

A bare loop around io_uring takes 9 to 12 µs in batches of 4, and 4 to 5 in batches of 32. So what is left to gain is in larger batches, and not in our code.

The ring only marks the requests that were read whole. A thread reads any other again, so errors and short files take one path, with io_uring or without.
The ring owns each buffer until the kernel has finished with it, so a read may be dropped at any time.

## The cache

A place in a value file is written once, so an entry is never stale, and a write need not tell the cache anything. Eviction is by CLOCK with counts.

- **A first lap of the hand finds no count at zero**, and in a large cache would hold the lock for a whole lap. So it gives up after 64 entries.
  Evicting the 64th threw out busy values in the test. It now evicts the least used of the 64.
- **A ring of large chunks** would need no allocator. But replaced values would take room until their chunk came round, and push out data that fits in memory. We did not build it.

## Appends

They go to the disk 960 KiB at a time, where it was 256, so a slow disk takes nearly four times as much for each wait. This was not measured by itself.
Several in flight would need the file to be sized ahead, since ext4 serializes direct writes that extend one.

**Reusing files** in place of discarding them was not built. fio overwrites 13 to 37% faster than it fills fresh blocks. But spare files count against the bound of 1.5 times the data, most of which the collector needs.
