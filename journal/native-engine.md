# An engine of our own

**As it stands:** `crates/engine/src/native` is the engine that serves. A store of RocksDB's is converted when it is opened, for good.
In two local pairs of runs it took a third off the CPU of a save.

## The problem

RocksDB took 167 of a save's 733 µs, for an index that would fit in memory. A resident copy in front of it spares the reads, but each row is then written twice, and still compacted.

## The design

The keys are cut into partitions of 256 kB to 2 MB. A resident one is a flat list of prefix-compressed leaves. A paged-out one is a layer of changes in memory over at most six runs on disk, merged by size, so a write reads nothing.
Runs are records of value files, so checksums, batched reads, the cache and the collector serve both. A bounded journal has the changes that no run has, and a checkpoint names the rest. Opening reads no run, unless the journal does not fit in memory.

| question | chosen | rejected, by argument alone |
|---|---|---|
| torn tail or damage | a second file says how far the journal was synced | a mark in the journal, which the same damage can take |
| finding a victim's live values | exact counts for each file, and one walk of the index for several victims, in memory where it is resident | lists of keys in value files: converted files have none, and a paged-out index would cost a read for each value |
| where runs go | shared files | a file for each partition: a sync for each flush, and a descriptor for each megabyte |
| the simulator | in a third of the random seeds it runs on a failing disk of its own, and decides which reads are cold and which writes survive a crash. The model checks every answer | replacing the model, whose faults are ranges of keys. So the simulator never damages this engine's bytes: the conformance tests do |

## Figures

All are from a shared machine at a load of 70 to 110 on 32 cores, so **only CPU time and storage's own bytes mean anything**. No run held the latency target. The gain was not split among the design's parts.

`real-conditions --nodes 11 --data 2GB --memory-limit 2.5GiB --rate 7000`, with one binary. RocksDB had its resident index. Every answer was right.

| | RocksDB | native | RocksDB, after 25 s | native, after 25 s |
|---|---|---|---|---|
| saves a second | 7,084 | 7,015 | 6,998 | 6,204 |
| µs of server CPU for a save | 416 | **277** | 561 | **348** |
| bytes that storage writes for each that it is sent | 1.63 | 1.31 | 1.93 | 1.53 |
| MB/s that storage reads | 51 | 36 | 71 | 55 |
| files, as a multiple of the data | 1.33 | 1.30 | 1.30 | 1.32 |
| largest node, MiB of 233 | 210 | 209 | 210 | 209 |
| requests and kB written for a save, on a disk that others used | 1.28, 40.5 | 1.00, 28.4 | 1.88, 29.1 | 4.48, 31.1 |
| save p99, ms | 1,084 | 1,951 | 58 | 2,949 |

`cargo bench --bench shapes`, in µs of CPU for a row, as RocksDB / native. One run each.

| | load | overwrite | get | get, skewed | scan ten | scan all | in reverse |
|---|---|---|---|---|---|---|---|
| 50 bytes, five times memory | 1.19 / 0.37 | 2.4 / 1.3 | **16 / 26** | 15 / 11 | 4.4 / 2.4 | 0.26 / 0.12 | 0.27 / 0.15 |
| 50 bytes, in memory | 1.24 / 0.31 | 1.6 / 0.8 | 1.1 / 0.8 | 0.9 / 0.6 | 0.18 / 0.14 | 0.03 / 0.03 | 0.05 / 0.04 |
| values of 100 kB | 110 / 70 | 165 / 120 | **25 / 35** | **13 / 17** | **39 / 46** | 37 / 35 | 34 / 36 |
| keys of 2 kB | 10.9 / 6.5 | **15 / 19** | 22 / 16 | 20 / 7 | 15 / 7 | 4.4 / 2.4 | 5.0 / 2.6 |

A queue's row costs 2.6 / 0.6, and a row in a clear of eight 2.5 / 0.2. Overwriting long keys took three to four times RocksDB's wall time in both runs that we made, perhaps because flushes sync while writes wait.

## A write's cost in a large store

Each write added up the memory of all partitions several times, and woke upkeep, which ranked them all. Now memory is a running total, and upkeep surveys 256 partitions for each write, on average, or all when it is idle or the disk is nearly full.
A write of one row, to 160 MB in partitions of 16 kB on tmpfs, took 466 to 690 µs of CPU before and 96 to 142 after, in three alternating runs each on a busy machine.

The tables above are from before this change, and before those to [its load on the disk](engine-disk-load.md).

## Conversion without the old engine

A first conversion copied the index and then removed it. Stores that were damaged or short of room stayed with RocksDB's engine, so its 4,000 lines had to stay too.
Now the old index is the oldest run of each partition, and is read in place. One scan cuts it into partitions and counts live bytes. A quarantined store skips the scan, and stays one partition.
Tables are emptied as the conversion passes them, so a test converts 31 MB of index with 10 MiB free. We rejected copying what is readable of a damaged index: that needs room, and cannot find the end of a bad block.
The old engine is [a patch](patches/rocksdb-engine.patch).

## Earlier releases

3cd6cf4 and 7f152596 refuse a converted folder by the version of its identity, and change no byte. We ran both on a folder of each, also with one identity file removed.
With both files removed they still exit, but 7f152596 first renames the store to `quarantine`, with its files intact.

## What failed

- **Runs written by direct I/O** made the first read of each paged-out leaf go to the device. Writing them through the kernel's cache, once anything is paged out, took a random get from 42 to 26 µs.
- **Three stores on one full disk stayed full after a small clear.** We guessed that each had taken the others' room, and made them claim it first. That was not the cause, so the claims' own effect is unmeasured.
  A batch could take a value file half beyond its size, and then no store had room to empty one. A file is now closed before such a batch.
- **The mutant that packs journal records into shared sectors survived** the conformance suite's power cuts, whose disk keeps a sector whole, old or new. The twin's disk now sometimes destroys one that was being rewritten, and catches it.

## A hostile review

The changes since ee025381 were read for a lost row or a wrong one. That found two bugs, both in a sound store that serves from its old index: [cleared rows came back](bugs/old-index-revives-cleared-rows.md), and [a clear was taken for damage](bugs/old-index-clear-taken-for-damage.md).
The model had checked writes over an old index only in quarantine, where there is one partition and nothing is merged.
A new test races writes, upkeep and the collector on threads, over a mocked old index and with power cuts between writes. 1,500 seeds found nothing more, and the suite runs 50.

These held, by reading alone:

| attempt | why it fails |
|---|---|
| a write between the collector's search and its repointing | the watch begins before the search, and is drained under the journal's lock |
| a write during a flush or a load | the partition is taken and the watch begun under one hold of the writer's lock |
| a lap that ends during a checkpoint | the draft and the list of dead files are taken together, and the journal is synced after that |
| a hot file chosen as a victim in the middle of a write | it counts as lent until the write is applied |
| a buffer's old bytes on the disk | the journal and the appender zero their padding, and write only what they have filled |
| a reused file's old records, or stale pages of the kernel's | a checksum is seeded with the file's number and the offset, and the journal reuses no file |

## Limits

- Several bad sectors in one record of the journal, after the last checkpoint, leave a store to `salvage` alone. RocksDB lost some blocks of a table. See [the bug](bugs/native-journal-damage-hides-all-rows.md).
- A resident partition was flushed whole. [Now only its changes are](terabyte.md).
- A lap's position is in memory only. What it has moved stays moved, but after a restart it walks the index from the first key again.
- Each flush and checkpoint looks at every partition, and each write at every value file.
- Conversion is part of the first opening, and reads the old index twice. We have not timed it on a large store.
- The simulator does not give this engine's I/O its own time, and keeps quarantined stores in the model.
