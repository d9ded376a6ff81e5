# The engine's load on the disk

**As it stands:** flushes and the collector advance with the writes, and none of their I/O holds the writer's lock. Paged-out leaves are read from the kernel's cache on the event loop, and values get three eighths of the memory.
A save takes 1.1 requests to the disk, where it took 1.5 to 1.7. **That did not bring p99 within 25 ms at 20,000 saves a second**. The cause is [the disk's waves](disk-waves.md).
We had suspected laps in step on all nodes, since a short run of `fio` gets several times as many bytes from that disk.

## The problem

[The native engine](native-engine.md) saved a third of the CPU, but its p99 was worse than RocksDB's in five steps of six, and it made more requests. We found four causes.

- Writes at random change every partition. So all fell due together at the journal's bound, and the whole index was flushed in one burst, on every node at about the same time.
- A lap of the collector copied a twenty-fourth of the store at full speed.
- An index that nearly fitted took fifteen sixteenths of the memory. Every written value went into the rest, though a replica serves only a third of its keys.
- Each read of a paged-out leaf went to a thread, and to the device if its run had been written directly.

## Bursts and bytes

`native/tests.rs` plays a load like Quillbox's on a store of 67 MB, with no threads, so its counts repeat exactly. A burst is the most that one write sets off, over the mean.
Bytes are those appended to value files, for each that is written by the owner. Space is the peak of those files over the data.

| | burst | bytes | space |
|---|---|---|---|
| before | 35.0 | 2.12 | 1.49 |
| **as it stands** | **3.3** | **1.93** | **1.47** |
| when recent files were victims like any other, as in all rows below | 4.5 | 2.01 | 1.48 |
| without flushing ahead | 12.7 | 1.92 | 1.51 |
| without pacing the collector | 16.7 | 2.23 | 1.43 |
| without a stream for hot values | 5.3 | 2.12 | 1.49 |
| with laps twice as long | 3.0 | 1.96 | 1.53 |

A value is *hot* if it replaces one in a recent file. We worked out a gain of a sixth for keeping those apart, and got an eleventh.
**At first it was a loss on real nodes**: with 1.1 GB each, storage wrote 2.11 times what it was sent, against 1.94. Short laps emptied hot files before their values had died. Recent files, the newest eighth, are now the last victims.

With half the memory, most of the index is paged out, and garbage shows only at merges: burst, bytes and space were 20.1, 2.36 and 1.52. Such a store now merges a partition once an eighth of it may be garbage, not a third, which gives 3.7, 2.55 and 1.45.
The other figures here, and those of filling a store, are from before that change.

## The main job

`real-conditions --rate 20000` at full size on a quiet machine, for 35 to 60 s each, in this order on one set of data. These are single runs, and **the disk was saturated in all**, at 3.5 to 11 ms a request.
So only requests, bytes and CPU can be compared. The new build lacked the hot stream, and its collector was not yet paced as it should be.

| build | the index's share | saves a second | save p99, s | requests a save | kB written | µs of CPU | largest node, MiB |
|---|---|---|---|---|---|---|---|
| old, on fresh data | 15/16 | 20,260 | 4.9 | 1.53 | 23.5 | 444 | 247 |
| new | 15/16 | 17,489 | 5.6 | 1.53 | 27.5 | 413 | 230 |
| **new** | **10/16** | 17,279 | 5.2 | **1.10** | 30.6 | 464 | 231 |
| new | 6/16 | 17,913 | 5.8 | 1.10 | 30.7 | 489 | 233 |
| old | 15/16 | 16,619 | 7.1 | 1.74 | 28.7 | 460 | 237 |
| new, caching every written value | 10/16 | 18,971 | 2.5 | 1.06 | 29.5 | 431 | 232 |
| new, with no pacing | 10/16 | 16,739 | 7.5 | 1.18 | 33.4 | 461 | 231 |
| new, reusing no file | 10/16 | 18,487 | 6.0 | 1.12 | 29.4 | 422 | 231 |
| **new** | **10/16** | 18,812 | 4.4 | **1.12** | 29.4 | 434 | 233 |

The logs wrote 13 kB of a save's bytes. On three storage nodes of the same size, the rest was 7.6 kB of new values, 7.7 of copies, 1.1 of runs and 0.6 of journal. A save had 0.37 cold reads.

## Wrong guesses

- **That the first pacing of the collector worked.** A step's own copies counted as new debt, so laps ran at full speed. Only the test above showed that.
- **That discards stall this device, and that unread values flood the cache.** Reusing dead files, and caching a written value only in place of a cached one, show no gain above. They stay because they spare discards and copying.
- **That the index must be made smaller.** Clients read a third of a replica's keys, and those partitions stay resident. The others cost a save 0.25 reads of the kernel's cache. So we did not compact it, and the split has two settings and no feedback.
- **That the collector needs lists of keys in place of its sweep.** The sweep took about 1% of the servers' CPU, with laps twice as long as now. A list would cost a search for every value, dead or live.

## Other shapes

`cargo bench --workspace --bench shapes`, in turn with 7f152596's engine under the same benchmark, three times each on a busy machine. Cells are medians in µs of CPU for a row, old; new.
The old server's cache of pages is not in the benchmark, so it overstates what a server gains on rows that are read often.

| | load | overwrite | get | get, skewed | scan ten | scan all | in reverse |
|---|---|---|---|---|---|---|---|
| 50 bytes, five times memory | 1.29; 0.35 | 2.7; 1.05 | 32; 7.5 | 37; 3.3 | 6.7; 1.5 | 0.25; 0.13 | 0.33; 0.14 |
| 50 bytes, in memory | 0.55; 0.37 | 1.02; 0.94 | 21; 0.63 | 12; 0.67 | 4.6; 0.16 | 0.28; 0.03 | 0.57; 0.05 |
| values of 100 kB | 94; 62 | 236; 109 | 81; 27 | 64; 14 | 50; 45 | 52; 25 | 40; 25 |
| keys of 2 kB | 8.4; 4.4 | 14.2; 13.8 | 47; 4.0 | 31; 2.0 | 12; 1.3 | 4.0; 1.6 | 4.8; 1.3 |

A queue's row costs 7.4; 0.87, and a row in a clear of eight 2.3; 0.31. Of 50 phases, one takes more CPU: a row in a clear of 9,998, at 0.043; 0.049.

**Overwriting keys of 2 kB takes nearly twice the wall time**, 7.6; 14.6. Each byte goes to the journal and to several runs, and writes wait for the one thread that flushes.
Eight more phases take 2 to 44% more wall time. Four of them are short scans, which the old engine spread over eight threads. [What was done about it](other-shapes.md).
