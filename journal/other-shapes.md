# Shapes of data that were slower than with RocksDB

**As it stands:** a forward scan merges a paged-out partition row by row, and writes may run ahead of their flushes. Short scans are no longer slower than at 7f152596.
**Overwriting keys of 2 kB still takes twice the wall time** on a busy disk, where it took 3.2 times. Five more phases are slower, by 3 to 59%.

## Figures

The benchmark `shapes`, three times in turn, on a machine with two runnable threads for each core, where a sync took about 3.5 ms. Medians of µs of wall time for a row.
[The earlier figures](engine-disk-load.md#other-shapes) are from another machine, and cannot be compared.

| | 7f152596 | before | now | its worst run |
|---|---|---|---|---|
| keys of 2 kB: overwrite | 10.5 | 34.0 | **20.8** | 21.0 |
| load | 9.9 | 18.0 | **15.7** | 17.7 |
| rows of 50 bytes, five times memory: scan ten | 1.20 | 1.71 | 1.10 | 1.17 |
| overwrite | 1.46 | 1.56 | **1.51** | 1.60 |
| the same in memory: overwrite | 1.10 | 1.39 | **1.36** | 1.40 |
| a scan across a clear of 98 rows | 5.3 | 12.3 | 3.7 | 4.4 |
| filling a queue | 0.57 | 1.04 | **0.74** | 0.88 |
| values of 100 kB: get after a restart | 98 | 91 | **114** | 119 |
| load | 539 | 154 | 381 | 444 |

Several phases came out slower than before, the last two among them. We changed little on their paths, and the build before had taken 106 and 373 an hour earlier, so we take that for the disk's noise.
The CPU for a row in a clear of 9,998 was 0.049, 0.061 and **0.187**, which we have not explained.

## Scans

A short scan copied a window of each run into a new layer, applied every clear to it, and then read ten rows. Now each run has a position, a leaf is read when the scan comes to it, and cleared leaves are skipped.
That alone took ten small rows from 2.4 to 1.1 µs of CPU each. Scans in reverse still merge windows. A cold scan now leaves the event loop from 256 kB, not 1 MB.

A search now touches all of a leaf's cache lines first. In one pair of runs, that took a get in memory from 1.3 to 0.9 µs, and a paged-out overwrite from 1.5 to 1.25.

## Long keys

Overwriting 160 MB wrote them to the journal, and about 400 MB of runs, in some 200 flushes. Each had a sync, and 80 of them paged out a single partition. The kernel's cache took half of a flush's CPU.
Single runs, each with the changes above it:

| | on the disk | on tmpfs |
|---|---|---|
| before | 36 | 15.8 |
| evictions share a sync, so do four steps while upkeep is behind, and write-back begins at once | 28 | 15.3 |
| a second thread writes runs, and writes wait only at twice the journal's bound, or for a partition of four steps | 22 to 26 | 11 to 12 |
| dead files share a checkpoint while upkeep is behind | 21 | |

Writes run ahead only while the disk has room, and the journal still fits in memory.

No clear gain came from these, so they are gone:

- **A leaf for each long row** made writes no surely faster, and short scans half again as slow.
- **Staggering the partitions' merges** gave a fifth on tmpfs in one run, and nothing in the next four.
- **Keeping more memory free** while writes run ahead.

**What is left** is the writing thread. For a row it spends 4.5 µs on copying leaves and 2 to 3.7 on the journal, which together is most of the old engine's time.
That engine had no journal, and left its compactions for later, at about the same CPU in all. To match it, a write must be applied while its record goes to the disk, and flushes need several threads.
