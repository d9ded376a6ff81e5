# The index of a terabyte

**As it stands:** a resident partition flushes only its changes, a record of the journal has only what has changed in the manifest, directories have signposts, and the collector's victims join its lap as it goes round.
With a terabyte's proportions the index writes 1.6 to 2.3 kB for each save and copy, whatever the memory. With the index in memory, a save costs 1.35 times the CPU that it does at 32 GB. **With the index paged out it costs 1.7 to 1.85 times as much, for a target of 1.5.**
[A real store of 57 GB](#a-real-store) has been run, and no terabyte. The default for garbage stays a third.

## The problem

The journal has 256 MiB at most, so that a store opens in seconds. A partition must be flushed before its changes leave the journal, and a resident one was flushed whole.
So each journal's worth of changes rewrote all of the resident index. At a terabyte that is 50 GB for a million saves, and more memory made it worse.

## The method

`cargo bench -p ledgerline-storage --bench storage -- --data 2GB --stands-for 1TB --memory 6GiB` cuts the memory, the journal and the window down as the data is. Partitions, leaves and steps keep their sizes.
A partition then gets as many changes between two flushes as it would in the large store. Figures are for one save on one server, once the collector is at work.

The model is wrong in both directions:

- Writes are 500 times as small. So padding adds about 120 bytes of journal, and fixed costs add some CPU.
- It has 50 partitions and 200 files, not 35,000 and 5,000. What grows with those is [counted below](#what-is-left).
- The kernel caches all of the index. A machine without that memory also waits for its disk.
- tmpfs has no read that refuses to wait, so there each paged-out leaf goes to a thread. That doubled the CPU, and misled our first profile. Paged-out stores are timed on ext4.

## Before and after

Three runs each, in turn with a72e5c6d, on an otherwise idle VM of 32 AMD EPYC threads. The five stores of a run ran side by side, from 120 to 160 s of the job's time.

| on tmpfs | index, kB before | after | µs before | after |
|---|---|---|---|---|
| 32 GB with 6 GiB | 1.73, 1.68, 1.70 | 1.05, 1.68, 1.66 | 55, 49, 55 | 71, 51, 58 |
| 1 TB with 256 GiB | 60.1, 60.3, 60.6 | 1.86, 1.68, 1.81 | 158, 147, 161 | 94, 74, 81 |
| the ratio | | | 2.9, 3.0, 2.9 | 1.34, 1.46, 1.39 |

The first run of the new build waited 38 s for its host's processors. The stores on ext4 ran out of time before their collectors were steady. With 64 GiB they had reached 32 to 33 kB and 178 to 204 µs before, and 1.9 to 2.2 kB and 112 to 113 µs after.
These are single steady runs on ext4 over memory, on a busy machine:

| | index, kB | µs |
|---|---|---|
| 1 TB with 64 GiB | 2.27 | 105 |
| 1 TB with 6 GiB | 2.27 | 116 |

**Other shapes are not settled.** In those runs `shapes` overwrote rows 6 to 25% more slowly, by the medians, but reads whose code has not changed were up to a third slower too.
Run side by side, 9 to 12 times, rows in memory were level, and overwrites of keys with long prefixes 4 to 10% slower. Their profile has no new work: every function had about as much more, the benchmark's own too.

Later we ran this build and eca5f8b1 at the same time on one core, eight times, which a busy machine disturbs alike. In small rows, few rows and long prefixes, 20 of 24 phases took 0.90 to 1.05 times the CPU.
**Whole scans of a resident index took 1.14 to 1.26 times,** which is 5 to 25 ns a row. Their source has not changed, but the compiler inlines it differently. The other shapes ran on separate cores, and were level within a noise of a fifth.

## Each change by itself

Single runs on a busy machine, each with the changes above it. Bytes repeat within about a tenth, as whole merges fall, and so does CPU.

| 1 TB | bytes of runs, with 256 GiB | with 6 GiB | µs, with 256 GiB | with 6 GiB |
|---|---|---|---|---|
| before | 59,900 | 2,940 | 170 | |
| resident partitions flush a delta | 1,830 | 2,890 | 74 | 140 |
| the collector merges only from a victim's run on | 1,300 | 2,790 | | 127 |
| it searches each run by itself | | 2,820 | 72 | 119 |
| paged-out partitions merge at a fifth, not an eighth | | 2,130 | | |
| no delta after many changes, and lazy merging | 1,350 | 1,890 | 70 | 116 |

**The delta** is a list of a partition's changes, which the flush sorts into a layer. From there on it is a paged-out partition's flush, so the files have not changed. It also lets a partition be paged out without a write.
By counting alone we rejected two others. A second layer would edit two leaves for each write. Writing only the changed leaves would take 4 kB for a save, and each flush a directory of 17 kB.

A checkpoint needs what the runs point to in each file. It used to take the partitions' tallies off the live bytes. A tally now lives through a hundred flushes and has thousands of files, so each file keeps that count itself.

**How soon to merge a paged-out partition** trades writes against garbage that the collector cannot see:

| once this share may be garbage | 1/8 | 1/6 | **1/5** | 1/4 |
|---|---|---|---|---|
| bytes of runs for a save | 2,950 | 2,420 | 2,130 | 1,870 |
| files over data, in the unit test of overwrites | 1.452 | 1.455 | 1.466 | 1.498 |

**The manifest** of 4,000 ranges has 267 kB, and was in every record. The engine now finds what it shares with the one before, so storage still hands over one whole value, and every repair and salvage still finds one.
In the unit test a record takes its two sectors with 10 ranges and with 4,000. That is layout 4. No record has a patch before a checkpoint has that number, so an earlier release refuses the store by it.

## What failed

- **Deltas for every partition made other shapes slower.** Overwrites of long keys took 16 µs for 14, and gets of small rows a tenth more. In a store of a few journals' size most flushes are whole anyway, and the delta only took time and memory.
  A partition now keeps one only if under an eighth of its rows changed before its last flush. After a bulk load, that costs one more whole flush.
- **Merging by size made memory cost more** for small rows: 7.3 bytes for each changed one when resident, and 7.0 when paged out. No read looks at a resident partition's runs, so they now wait until there are six, which gives 6.8.
- **Partial merges by the collector gained 3% for paged-out partitions,** and leave their reads more runs. Only resident ones have them.
- **Files of their own for the newer runs** gained nothing: 2,880 bytes for 2,950. We had guessed that the collector was copying the oldest runs out from among dead ones. It is [a patch](patches/newer-runs-apart.patch).
- **Searching the old manifest for 32 bytes** kept finding the wrong one of many keys that begin alike, and a record took 82 kB. It now searches for up to 512.
- **The conformance tests passed, but hardly reached a delta:** 46 times in their power cuts, and never in their test of damage. Their load changes most rows between two flushes. With a sparse one it is about 390 and 310 times for a seed.

## The shard map of 40 TB

| with 160,000 shards | before | after | how |
|---|---|---|---|
| a client that reads everywhere | 78 MB | under 16 MB for twice as many, and about 4 for its teams | The unit test's count of bytes, with keys of 32. No process was measured |
| the distributor's node | 569 MB | 252 to 345 MB, where such a node had 147 to 187 with few shards | `large-map`, resident memory |
| encoding a manifest of 4,000 ranges | 320 µs | 25 µs | The best of 300 |

- **The client** keeps each run of shards that it has read as one page of bounds, and 8,192 teams ready for use. Making a team for every read would have spared the second tier, but costs small maps an allocation and six atomic operations a read.
- **Shards grow with a huge cluster,** to a 65,536th of its data. So 40 TB has at most 130,000. Shards of 1 GB for everybody would have changed how bulk loads are placed, whose sizes follow from the largest shard.
- **The manifest's** unchanged ranges keep their bytes. The format is the same.

## Freeing files during a lap

A resident index counts a victim down to nothing, and it goes at once. A paged-out one cannot, so all waited for the lap's end. But the collector writes in key order, so each of its files has a narrow span of keys.
It now remembers each one's last, and frees it on passing that. In the unit test a quarter of all freed bytes go before the end.
The keys are not stored, and files of new values span all keys, so those need a whole round.

**Victims now join as the lap goes round,** and each goes when the walk is back where it joined. We had put that off, counting only the 1% of the disk that it spares. But with the same bytes left to copy, victims are on average half done, so a round moves up to twice as much.
Two models of a terabyte ran side by side on a busy machine, with 2 GB each, from 80 to 120 s:

| | rounds | the collector's µs | moved values, bytes | files over data | freed before a round's end, in the unit test |
|---|---|---|---|---|---|
| victims chosen at a lap's start | 18 | 13.4 | 1,942 | 1.38 | a quarter |
| victims join | 10 | 11.0 | 1,747 | 1.37 | 85% |

None joins on a disk that is short, whose room is claimed at a lap's start, or during a purge. **The runs below are older than this change.**

**A lap whose victims have only runs reads no index.** In a model of the store below, nearly all laps were such, and their walks took up to 20 µs of a save's 60. We did not time the change by itself.

## Signposts

A read walked half of an oldest run's 700 fences, and a scan first copied all of each directory out of the cache. Now a directory begins with one key for each 448 bytes of fences, and the cache shares its pages. That is layout 5. Older directories are walked as before, until a merge replaces them.
Old and new ran side by side, with 6 GB each on ext4 over memory. Both builds have the benchmark's new way to read values, through io_uring as a node does: it had used threads, which overstated a cold read.

| µs for a save | first run, before | after | second run, before | after |
|---|---|---|---|---|
| 1 TB with 6 GiB | 126.0, 126.6 | 116.5, 117.5 | 120.1, 117.0 | 110.9, 108.7 |
| of which the event loop | 82.4, 79.4 | 73.0, 70.3 | 75.4, 70.6 | 66.2, 62.6 |
| 32 GB with 6 GiB | 67.6, 68.0 | 67.1, 68.3 | | 58.4, 59.5 |

The paged-out stores had reached 360 and 480 s of the job, and their collectors were still speeding up. A signpost for every 24 fences came first. But a newer run's fences have filters, and 24 of those are 3 kB.

## A real store

The command is in [the guide](../docs/capacity.md#a-real-store). We had guessed that notes of 200 bytes make two fifths of a store index. It takes 70. The first kill came during the load, and the second after seven intervals at full speed, which rose from 9,600 to 17,400 saves a second. These followed it:

| from, s | 0 | 45 | 90 | 135 | 180 | 225 | 270 | 315 | 360 | 405 |
|---|---|---|---|---|---|---|---|---|---|---|
| saves a second, of 12,000 | 4,087 | 8,941 | all | all | all | all | all | all | all | all |
| cold reads for a save | 1.23 | 0.40 | 0.12 | 0.10 | 0.09 | 0.08 | 0.07 | 0.07 | 0.07 | 0.06 |
| µs | 248 | 162 | 82 | 76 | 97 | 103 | 76 | 85 | 84 | 95 |
| of which the collector | 24 | 29 | 3 | 0 | 15 | 17 | 0 | 0 | 0 | 12 |
| files over data, at most | 0.92 | 0.92 | 0.90 | 0.92 | 0.93 | 0.93 | 0.90 | 0.92 | 0.93 | 0.94 |

The benchmark's count of laps stayed at 0, since it missed those that end because nothing is left to move. It now counts them. So the lap from 180 to 270 s is read from the last two rows. It moved only runs: **no lap that moves values has been seen at this size.**

## Garbage against disk space

The target is 21 kB for a save, with the logs. They write 13.1, and new values on three servers 7.5. So no amount of garbage reaches it.

| garbage for each live byte | 0.34 | 0.5 | 0.75 |
|---|---|---|---|
| kB on three servers, in the model of 32 GB | 19.4 | 16.8 | 14.7 |
| files over data | 1.38 | 1.58 | 1.83 |
| µs on each | 59 | 55 | 52 |
| kB in the model of a terabyte, paged out | 21.6 | 17.6 | |
| files over data | 1.32 | 1.49 | |

A half would spare 2.6 to 4 kB, and take 170 to 200 GB more for each terabyte. At the peak that is 5 to 8 MB/s on a server. But disks have been bought by the promise of 1.6 times, which a half leaves no slack for. So it is `--garbage-percent`, and the default stays.
Following the disk's free room would need no option, but that room is what logs use while a machine is down, and what balancing goes by.

## Bounds

- **Partitions** double in size with each 32,768 of them, up to eight times. Quillbox's terabyte is about as before. One that is all index has at most 205,000 and not a million, and so a checkpoint of under 30 MB. That is counted, and no store has had so many.
- **A checkpoint** of the real store had 1.05 MB, and checkpoints took 12 to 81 bytes of a save.
- **Opening** replays 256 MiB at most. It took 1.8 s with 2.7 GB, and 2.4 to 2.6 with 57.
- **Descriptors** were bounded already: stores keep a quarter of the limit open, and open other files for each read. Files cannot simply grow with the store, since a full disk must have room to collect one.

## What is left

- **Paged-out reads.** Of the event loop's time, a quarter is for values from the disk, of which there are over twice as many as at 32 GB, and a sixth for leaves from the kernel. Merges take 12 to 14 µs for 3. We see no way from there to 1.5 times.
- **A write still compares, copies and checksums the whole manifest,** at about 6 ns a range on the event loop, and clones it when it syncs. To end that, the engine would have to take patches, and the manifest a checksum for each part.
- **The distributor's node** is under 200 MB only at rest. With 160,000 shards it has about 135 MB more than its like, which is 850 bytes a shard: an entry, its owners, and its key in five trees. A node that works has 120 to 195 MB with no map at all.
- **The map's three holders** take 400 to 430 MB once 160,000 shards have been written in half a minute.
- **On a nearly full disk** a lap has few victims, and still walks 50 GB of index. Only keys in the value files would cure that.
- **After a start with nothing cached,** the index comes back a leaf at a time. Reading it ahead would take seconds.
