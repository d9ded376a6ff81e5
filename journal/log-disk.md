# The log and its disk

**As it stands:** a thread writes the log with direct I/O and then `fdatasync`. Segments are reused, and each begins with the index of the one before, so a restart reads little.
Files that must go, the log's and the engine's, are shrunk in small steps, since a large discard stalls every sync (`engine/src/volume/deleter.rs`).
A commit no longer waits for [the slowest log](commit-pipeline.md).

All on one VM with one virtual disk: ext4 without a journal, mounted with `discard`. Other work shared the
machine, so end-to-end figures are rough. The traces are not.

## What stalled commits

With sixteen nodes on that disk, commits stopped now and then for tens or hundreds of milliseconds. We suspected the
file system's journal (there is none), and that a log's sync waits for what RocksDB has written.

A small program wrote and synced 64 KB every millisecond, beside a neighbour:

| the neighbour | p50, ms | p99.9 | worst |
|---|---|---|---|
| none | 0.18 | 0.42 | 0.5 |
| writes 64 MB and then syncs | 0.19 | 29 | 32 |
| writes it back in steps of 256 KB, as our RocksDB does | 0.23 | 2.6 | 4.3 |
| **deletes a file of 64 MB** | 0.21 | **13** | 18 |
| shrinks that file by 1 MB at a time, and then deletes it | 0.21 | 0.85 | 1.1 |

So writing had been dealt with, and deleting had not. Freed blocks are discarded at once, at 0.2 ms a megabyte,
and the device serves nothing else meanwhile. Then we traced a cluster at 22,000 saves a second for 50 s
(`perf record` of `block_rq_issue`, `block_rq_complete` and the logs' system calls), and looked at what the
device was doing whenever a log's write or sync took over 5 ms:

| | a52771f | 32a1280 |
|---|---|---|
| largest discard | 69 MB | 1 MB |
| slowest request of the busiest kinds | 41 ms | 5 ms |
| such waits behind discards, in all | 0.98 s | 0.21 s |
| behind writes | 0.01 s | 0.11 s |
| with the device mostly free | 0.22 s | 1.35 s (mostly the tracing: see below) |

There were three sources of large discards.

- **Compaction's inputs.** RocksDB can pace deletions, but its C interface cannot make the steps smaller than 64 MB,
  and smaller files would mean too many for a large store. So a listener opens each file that a compaction
  has used up, and shrinks it once RocksDB has deleted it (`rocks/shredder.rs`, d975b6e).
- **RocksDB's reservations.** We found these only when large discards outlived that change. Each new file
  reserved 70 MB, and gave back what it had not used. Turned off (32a1280).
- **The log's segments.** Only two were kept for reuse, so whenever the load fell, as it does after a benchmark has
  loaded its data, three logs deleted hundreds of megabytes each at the same moment. Now a quarter as many as are in
  use are kept, and the rest are shrunk in steps. This would explain why the worst stalls came at *low* rates, 30 s into a run,
  but we did not catch one of 200 ms in a trace.

Five nodes at 3,000 saves a second for 40 s, one run each:

| | save p99, ms | p99.9 | p99 in each 4 s of the last 30 | longest gap in commits |
|---|---|---|---|---|
| a52771f | 17.7 | 35.6 | 9.3 to 35.4 | 32 ms |
| 32a1280 | 12.5 | 19.4 | 8.8 to 9.7 | 18 ms |

And the main job, on sixteen nodes at 22,000 saves a second for 45 s, without tracing, one run each. The later build
also has other changes, to storage above all, so only the counts of syncs are this work's alone:

| | one log's syncs over 5 ms, of 21,000 | over 10 ms | over 1 ms | save p99, ms | p99.9 |
|---|---|---|---|---|---|
| a52771f | 155 | 43 | 3,719 | 22.9 | 48.6 |
| 2d0357b | 26 | 2 | 5,823 | 13.0 | 18.5 |

The price shows in the third column: small discards cost the device twice as much for each megabyte, and are always there.

**A wrong guess.** The traces also had syncs of 4 to 10 ms, about one a second, during which the device was idle. A flush that
overlaps another is sent on by a kernel worker on the one core that takes the disk's interrupts, and we blamed other work on that
core. But they stayed when we left it free, and most went when we stopped tracing.

**What is left.** Once in a traced run of 90 s, a discard of 1 MB took 67 ms, and everything waited behind it. That is
the host's doing, and only a store that never frees a block would be safe from it. That run had a p99 of 16.0 ms and a p99.9 of 48.

A file system with a journal gathers its discards until the next commit, so it may join our steps up again. We could not measure that.

## A quicker sync: nothing kept

A commit at light load takes 1.13 ms, and about half of it is the log's write. Idle cores are slow to wake, and the write wakes
four or more. The slowest of three logs that each write 4 KB at once, every 5 ms, in a small C program:

| | p50, ms | why not |
|---|---|---|
| **a thread: direct write, then `fdatasync`** | 0.60 | |
| a thread: `O_DSYNC` | 0.59 | No gain. It might be one on a device with forced unit access |
| on the event loop itself | 0.51 | A slow disk would stop the node |
| Linux AIO with `O_DSYNC`, submitted by the event loop | 0.46 | Likewise: submitting blocks when the file grows, or its time stamp must be journalled |
| AIO submitted by a thread, and completed to the event loop | 0.08 to 0.10 less than the first, in two later runs | Needs `unsafe`, and makes *every* sync wait for a kernel worker on one core. With a busy thread on its core, p90 was 5 ms |
| a thread, flushing through another file to skip the inode's time stamp | 0.50 | Durable only on some file systems |

Nor does reserving a segment with `fallocate` help: 0.32 ms for 4 KB, against 0.24 for growing the file and 0.15 for overwriting it.

## Restarting

A restarted log read and checked every segment before it would answer, and half a minute of Quillbox is gigabytes.
Now each segment begins with the index of the one before (78f561e). That costs no extra write and overwrites nothing,
and the index is salted like a frame, so what a reused file held before cannot pass for one. A segment without an index is
scanned as before. Damage is now found when a batch is read, which the log had to cope with anyway.

Five nodes killed under load, with 1.6 GB in each log, and their files dropped from the page cache:

| from starting the nodes until | before | after, twice |
|---|---|---|
| a commit | 2.92 s | 0.21, 0.15 |
| a read | 4.13 s | 1.88, 1.79 |

Reads wait for storage to replay up to ten seconds of commits.

## CPU

Three logs take 50 µs a save, a sixth of the cluster's. A profile has no large part: sending 16%, receiving and waiting 15%,
writing and syncing 20%, sieving about 14%, copying 9%, checksums 5%. Writes are now built in aligned memory, which saves one copy of five.
Checksums come from `twox-hash`, which picks AVX2 at run time and gives the same values: 6.3 µs for 128 KB, against 11.3.
Neither change shows in a cluster's figures: 0.96 and 1.10 cores before, 1.05 to 1.23 after.

The sieve could skip a key that begins like the one before, as far as that decided anything. In a microbenchmark with 34 ranges,
a mutation then took 23 ns instead of 26 when twenty in a row lay together, and 162 instead of 109 when none did. Not kept.
