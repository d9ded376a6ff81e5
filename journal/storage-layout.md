# Large values in files of their own

**As it stands:** RocksDB is an **index**: it has every key, the values under 256 bytes, and pointers. Larger values are appended to **value files**, with
direct I/O, and take no part in compaction. A **sample** of each file's keys says how much of it is still live. The emptiest files are
emptied by a **sweep** of the index in key order, which advances with the writes (a9f1d31; `crates/rocks/src/`).

With Quillbox a server then writes about 2.4 bytes for each that it is sent, and its files stay under 1.5 times its data, [also at saturation](#keeping-up-and-compacting-less).
[cold-reads.md](cold-reads.md) has what clients get from that.

## The problem

With data five times memory, loading 7 GB wrote 230 GB, saves took seconds for minutes afterwards, and 15 MB/s of saves wrote 160 to 230 MB/s.
`fio` showed why that hurts everything else. Our test disk is one queue, served in order, at about 7 µs a request and 0.7 µs a kilobyte. So 12,000
saves a second would have needed half of it for compaction's writes alone, and a third for its reads, with the logs' syncs and the cold reads queued between.

Nine tenths of Quillbox's bytes are in one row in six. Those bytes also spread the small, busy rows over fifteen times as many blocks as they need.

## The layouts

One server without a network (`benches/storage`), 1 GB of data, 96 MB for the roles, and a million saves, which overwrite the data three times.
Files were on a memory-backed disk. The figures are from the last three quarters of one run each, on a busy machine, so CPU is good to about a fifth.

| | written, for each byte sent | the same in the load | files over data, at the worst | µs a save, off the event loop |
|---|---|---|---|---|
| levels, as before (72b043f) | 5.0 to 5.3 | 3.5 | 1.2 | 50 |
| universal compaction, 40% of extra space, incremental | 3.6 to 4.6 | 3.8 | 2.3 | 39 |
| RocksDB's blob files, collecting the oldest tenth (65c79f7) | 2.8 to 3.1 | 1.4 | 1.8 | 96 |
| the same, the oldest 3% | 2.3 to 2.4 | 1.2 | 2.2 | 101 |
| the same, the oldest tenth, and values left in the flushed files | 3.7 to 4.4 | 2.6 | 1.7 | 113 |
| **value files and a sweep** (a9f1d31) | **1.9 to 2.2** | **1.0** | **1.43 to 1.52** | 69 |

The last row ran at twelve times the job's pace, where the collector fell behind. With 2 GB, at four times the pace, files peaked at 1.43 and writes were 2.2.

We wanted RocksDB's blob files to win, since they are somebody else's to maintain. But it collects the *oldest* files and not the emptiest, so it copies cold data
round and round. It learns of garbage only when a compaction reaches it, so it also copies values that are already dead. It has to rewrite the tables that point
into a file to empty that file, and this build computes the blobs' checksum in software. No setting met both limits. It would also have read a scan's values one after another.

So we own about a thousand lines that decide what survives a crash. They rest on two rules (`writer.rs`), and RocksDB still does all that is atomic.

**The price.** Background CPU went up by a third. Half of it is still compaction, whose cost goes by rows and not by bytes. A scan of cold, large values costs a request for
each run of neighbours on disk, where it used to cost one for each block. And large values are no longer compressed.

## How to collect

**Which values are live?** The usual way is to read a file's keys and look each one up. That is about eight random reads of the index for each save, over
three copies. It is fine while the index is in memory, and twice all other reads when it is not. A sweep reads the index sequentially, needs no keys in the files,
and writes the survivors in key order, so that one user's notes, and a shard that is being copied, are neighbours again. We did not build the lookups.

A sweep frees a file only once it has passed all its keys, so garbage waits for a lap. A model of the policy, with 131,000 values and files held to 1.45 times the data:

| garbage allowed outside the victims | Quillbox's pattern: writes of each value | uniform overwrites | a hot tenth | laps while the data is overwritten once |
|---|---|---|---|---|
| 20% | 2.08 | 2.28 | 1.06 | 3.8 |
| 25% | 2.01 | 2.15 | 1.04 | 4.8 |
| 35% | 1.92 | 1.95 | 1.02 | 9.6 |

Weighing a file's age as well, as log-structured file systems do, gained nothing. The model also showed that a sweep which starts only at the limit overshoots to 1.7, because
what it moves is on the disk twice until the lap ends. So ours starts with the first victim, and passes six bytes for each one written.

**Which files are empty?** A write does not read what it replaces. Measuring by sweeps would take a lap more, and would run during a load that has no garbage at all.
So 64 keys of each file are kept in a map, which every write and clear passes through in key order. That is always current, costs no read, and is
good to about 6% for each file. A wrong estimate can only waste space or work: a file is removed on the sweep's word alone.

**Races.** A step of the sweep and a write take turns under one lock, so nothing has to be checked twice. A step is at most 4 MB.

## Smaller choices

- **Values are synced before the index hears of them,** once for each write. We first planned one sync before each flush. But RocksDB also flushes by itself when it recovers from a
  full disk, so that would have rested on options that are easy to get wrong.
- **Values bypass the kernel's cache** once there are more of them than the node has memory. The whole index is rewritten about every half minute, and each of its pages is read every few seconds. By our
  arithmetic, 400 MB/s of values would evict a page before its second use. As it is, with 4 GiB for all, the indexes stay cached (1.3 to 1.5 GB). A smaller store reads through the cache, so that spare memory is not wasted.
- **A busy server syncs its index every five seconds**, not after each segment, which with a small budget is twice a second.
- **Compaction's settings hardly mattered,** for a reason that we found [later](#keeping-up-and-compacting-less). With 2 GB: 34 µs a save as shipped, 33 with only the last level compressed, 44 with twelve flushes a merge and a larger first level, 45 with levels that only double.
  Universal compaction of the index alone took 12 to 20, but a store of small rows is all index, and would need over twice its size on disk.

## Keeping up, and compacting less

**At saturation files reached 1.61 times the data.** The sweep was allowed to fall a whole lap behind before writes had to help it, and a lap is a sixth of the data. It may now fall a sixth of a lap behind.
That gave 1.41 to 1.49 in ten steps at saturation, and then 1.52 with the larger index below. So victims are now chosen from 22% of garbage, not 25%, and an emptied file goes with the index's next flush, whoever
caused it. Four more steps gave 1.41 to 1.48. The price is that at saturation most of the collector's work is done by the writes, which wait for it.

**A restart forgot the sweep's place,** so a node that restarted more often than once a lap never freed a file. The place, and each victim's, are now rows of the index, written atomically with each step.

**Compaction** took a fifth of a storage server's CPU. One server with 2.1 GB and `--memory 256MiB`, at 3,600 saves a second of the job's time, in `benches/storage`, on a busy machine. The last third of one run each.

| | compaction, µs a save | written, for each byte sent | index, MB |
|---|---|---|---|
| as it was: a memtable of 9 MB, synced every 2.5 s, six flushes a merge | 28 to 31 | 1.88 to 2.09 | 145 |
| no compression | 27 | 2.21 | 218 |
| twelve flushes a merge | 20, and about 10 more in reads | 1.97 | 153 |
| universal compaction, 50% of extra space | 19 | 1.94 | 131 |
| a memtable of 18 MB | 31 | 1.89 | 162 |
| synced every 10 s, nine flushes a merge | 18 | 1.71 | 149 |
| 18 MB, and synced every 5 s | 15 | 1.66 | 179 |
| the same, with levels that grow fourfold | 14 | 1.66 | 182 |

The first four ran for longer, so compare their writes with 2.09, and the others' with 1.88. A larger memtable alone does nothing, because the sync flushes it half full: it was the *number* of flushes that mattered.
We took a point between the last three: 14 MB, every 5 s, eight flushes, fivefold. **In the cluster that saved only about a fifth** of compaction's CPU for each save, where universal compaction saved half or more
(1.2 cores at 20,000 saves a second, against 2.3 to 2.6 at 16,000 to 20,000). The collector's own flushes may be the reason. Universal compaction is still the best untried gain, about 8% of all CPU. We left it out because
a store of small rows would need twice its size on disk, and RocksDB cannot change its style while it is open.

**Reusing emptied files** was dropped. A trace of the block device at saturation has the disk busy for three quarters of the time, and discards among none of its eleven largest users. Cold reads are the largest, with 20 to 35%.

## Space after a clear or a move

Six nodes of 256 MiB on tmpfs, loaded with 1.5 GB of rows of 1 kB and then idle. One run, with 25% of garbage allowed.

| | a server's data, MiB | its files |
|---|---|---|
| after the load | 690 to 710 | 690 to 750 |
| two more nodes have joined: 11 s later | 520 to 540 | 690 to 770 |
| 21 s later, while the collector has values on the disk twice | | 660 to 860, **1.61 times** at the worst |
| from 31 s on | | 650 to 710, 1.25 to 1.33 times |
| all is cleared: 5 s later | 0 | 1 to 700 |
| from 10 s on | | 1 to 14 |
