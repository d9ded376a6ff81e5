# The disk's queue, and the tail at 20,000 saves a second

**As it stands:** large direct reads and writes use a few huge pages, so each takes one slot of the device's queue (`runtime/src/io_buffer.rs`).
A backlog of cold gets waits in storage and not in the kernel, and later gets pass it (`storage/reads/cold_queue.rs`). A client does not hedge a burst that its server is working through.
**20,000 saves a second still miss their p99 by seconds,** because of [the disk's waves](disk-waves.md).

## The problem

With the native engine, a save's p99 was [anywhere from 14 to 1,100 ms](first-speed-work.md). We ran ee025381 six times on an idle VM of 32 AMD EPYC threads, each time on the data of the last,
and traced every request to the disk for 22 s with `perf record -a -e block:block_io_start,block:block_rq_issue,block:block_rq_complete`.

    ledgerline-bench real-conditions --rate 20000 --length 45s --pause 6s --no-audit --timeline --keep DIR -- --engine native

| run | saves/s | save p50 / p99, ms | server µs | requests | kB written |
|---|---|---|---|---|---|
| after the load, at 88 MB/s | 19,488 | 20 / 1,813 | 456 | 1.47 | 22.0 |
| with the collector at work | 18,267 | 30 / 3,707 | 485 | 1.62 | 26.8 |
| writes of 128 kB, not 960 | 18,382 | 36 / 3,342 | 470 | 1.64 | 26.1 |
| unchanged | 17,672 | 92 / 5,354 | 483 | 1.65 | 28.9 |
| at 14,000 | 13,978 | 14 / 59 | 590 | 1.87 | 32.4 |
| value files are never freed, so there are few discards | 18,228 | 37 / 3,830 | 478 | 1.68 | 29.6 |

The second run's requests:

| whose | a second | kB each | mean wait in the kernel, ms | in all: p50 / p99, ms |
|---|---|---|---|---|
| cold values | 21,984 | 4 | 2.1 | 1.9 / 15 |
| paged-out leaves | 2,122 | 5 | 8.1 | 8.0 / 36 |
| the collector's reads | 3,491 | 38 | 2.4 | 2.4 / 14 |
| storage's writes, and the collector's | 309 | 755 | 2.5 | 2.7 / 15 |
| the logs' writes | 686 | 351 | 1.3 | 1.2 / 12 |
| the logs' inodes | 810 | 4 | 0.7 | 0.8 / 8 |
| the logs' scrubs | 41 | 807 | 4.0 | 2.6 / 32 |

There were three causes.

1. **Requests waited in the kernel, and not in the device.** This virtio disk has one ring of 256 descriptors, and no indirect ones (bit 28 of `/sys/block/vda/device/features`).
   A request takes a descriptor for each contiguous piece of its memory. So a write of 960 kB from ordinary pages waits until the ring is empty, and then has it alone. There were a thousand large requests a second.
2. **Every ten seconds, devices reconnect**, and ask for about 27,000 cold notes within 50 ms. Each node let 256 reads into a kernel queue that has room for 256 in all, and the logs' writes waited behind them. Those seconds had a p99 of 80 to 300 ms.
3. **Every run at 20,000 fell seconds behind after 25 to 40 s,** while the engine's threads read up to 7,000 paged-out leaves a second. That is [the engine's](native-engine.md).

## What each change gained

**Huge pages,** with fio on a busy machine: 32,000 reads of 4 kB a second, beside 820 writes of 960 kB. Two runs of 2 s each, in turn.

| buffers | read p50; p99, ms | write p99, ms |
|---|---|---|
| ordinary pages | 0.75, 1.27; 7.5, 35 | 25, 78 |
| huge pages | 0.63, 0.12; 4.4, 1.4 | 5.2, 1.9 |

A node takes at most three, as it needs them, and keeps them. A log copies each large write into one, for under 1% of its writing threads' time.

**The cold queue** lets a group of up to 16 gets go while fewer than 24 are with the engine. It takes groups from its two ends in turn. Newest first alone would starve the oldest in a lasting overload.
Serving first the transactions that have read least would be fairer, but storage does not know transactions. The limit is fixed: on a disk that takes 1 ms, one node does about 30,000 cold gets a second.

**Hedges.** A get that waited in that backlog for about 35 ms was sent to a second replica, and then a third, each with a backlog of its own. Now its deadline is renewed up to 16 times more,
while the client has 32 requests at that server and the server goes on answering late ones. A disk that has stopped answers no late one, so it is left as soon as before.

These two were reasoned from the trace, and measured only together with the rest.

**One storage disk that stops for 2 s is felt for a moment.** We held one node of four to two requests a second with a blkio control group, at 5,000 saves a second, once, before the engine's rework.
The rate did not move. A save's p99 was 73 ms in the first second and 26 as it ended, against a calm 12 to 16. The reads that are caught wait out their hedges' renewals.

## Afterwards, on a busy host

The same kind of VM ran all of that with the engine's rework, as of 1f7ef359. **Its host withheld 3 to 5 cores during every run of the main job,** against 0.2 at most in the first table, so these latencies say little.

| | result |
|---|---|
| 20,000 a second for 130 s, after the load | **Not held:** 18,595 a second, p99 8.2 s, one recovery. A save cost 472 µs, 1.06 requests and 24.1 kB |
| 16,000 a second for 35 s, with the collector at work | p50 / p99 / p99.9 of 30 / 77 / 174 ms. 570 µs, 1.10 requests and 30.9 kB |
| the disk in that run, at 500 MB/s written and 260 read | No kind of request waited over 0.1 ms in the kernel, against 0.4 to 0.8 for storage's at 14,000 before. A cold read's p99 was 3 ms, against 6 |
| 14,000 a second, beside fio with three writes of 1 MB in flight for 15 s | About 11,000 a second, and a p99 of up to 5.9 s, which was back 6 to 7 s later. fio got 672 MB/s, and 2,106 alone |
| `repair --rate 14000`, with data in memory | 340 MB/s, with p99 at 52 ms against a calm 56, and 34 afterwards |
| `load`, at random; `load --ascending 1` | 191 MB/s; **124 MB/s**. The gate now asks again after 20 ms at first, not 200, which was not timed by itself. The main job's own load took 90 MB/s |
| idle, after that load | The logs read 32 MB/s for 36 s, until their batches were trimmed, and then nothing. So the scrub is unchanged |

**This disk's bytes do not bind.** With the cluster stopped, fio overwrote 2.9 GB/s beside 20,000 reads a second, and did 142,000 reads alone.
At 620 MB/s from two steady writers, huge pages only took a read's p99 from 0.9 to 0.7 ms. Yet at 20,000 saves a second a flush took 2 to 6 ms, and at 16,000 it took 0.3 to 0.9, for more bytes.
We believe that the host's side of the disk runs short of CPU, and have not shown that.

## 400 s at 20,000, on a quiet host

One run of ffaa9cb2, whose host withheld 0.14 cores. It loaded 98 MB/s. Every answer was right, the audit passed, and there was no recovery and no pause of the disk.

    ledgerline-bench real-conditions --rate 20000 --length 400s --pause 10s --timeline

| | result | target |
|---|---|---|
| saves a second | 19,994 | 20,000 for ten minutes |
| save p50 / p99 / p99.9, ms | 23 / **4,891** / **6,525** | 25 and 100 |
| sync, likewise | 8 / **4,395** / **5,718** | 25 and 100 |
| server µs; disk requests; kB written, for a save | **479**; 1.20; **27.5** | 300; 1.2; 26 |
| files over data; the largest node's MiB | 1.44; 233 | 1.5; 256 |

**The tail comes in waves.** Most calm stretches of 3 s had a worst p99 of 15 to 27 ms. Nine times, about 40 s apart, the cluster fell 3 to 8 s behind, for 10 to 30 s, and then caught up.
During one wave the collector took 2.5 cores, the writers 1.2 and the event loops 7.5, and a quarter of the 16 were idle. The slowest saves waited in the client's queue and in retries, and 82 ms for their last commit.
We suspect that all nodes' collectors work in step. A trace of one wave's start would tell, and has not been made.

## What failed

- **We blamed discards, and the size of writes.** Neither mattered, as the first table shows. Smaller writes need as many descriptors in all.
- **Huge pages for the heap of a node that is near its budget.** `MADV_COLLAPSE` of stretches that are resident anyway costs no memory, and gave a storage node 74 MB of them, of 192.
  Its event loop took 10,114 samples, and those of its two teammates 10,090 and 10,240. [The patch](patches/collapse-resident-pages.patch) applies to the commit that added this entry.

## Not built

- **The log's write through io_uring.** ext4 finishes a synced write on a kernel thread, so by reading it saves one wake-up of five.
- **Sparing the inode's write.** ext4 without a journal writes the inode at each `fdatasync` if its time has changed, which is a third of a log's requests. Syncing another file instead would be unsafe on other file systems.
- **Front-coding the keys in a log's frames.** By estimate it spares a sixth of the logs' 12 kB a save, for a new stored format.
