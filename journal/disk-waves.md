# The disk's waves

**As it stands:** the test bed's disk cannot take 20,000 saves a second. About every 36 s, for up to 13 s, it takes only 320 to 600 MB/s of writes, and that rate needs 580. `fio` alone shows the same waves.
On a slow disk the engine now spreads its writes, and its collector gives way (`engine/src/files/pace.rs`). That halves the tail beside a noisy neighbour. **It gains nothing at 20,000.**

All runs are on otherwise idle VMs of 32 AMD EPYC threads, with one virtio disk. There were several VMs, and their disks differed: one showed no waves at all under a probe.

## The problem

At 20,000 saves a second, the cluster [fell seconds behind about every 40 s](disk-queue.md). We suspected collectors in step, discards, the file system's allocation, and a lack of CPU on the host.

## The cause

**The cluster's own counters.** A wave came 6 s into a run, 42 s before any collector began. Requests took 7 to 11 ms in place of 0.5, writes fell from 470 to 340 MB/s, and the host withheld at most one core.

**A control without the store.** `fio` played the same mix for 120 s, as direct I/O from huge pages, with no discard and no CPU withheld:

| job | requests | rate |
|---|---|---|
| cold values | random reads of 4 kB, in a file of 28 GiB | 16,000 a second |
| the collector | random reads of 64 kB | 229 MB/s |
| ten stores | overwrites of 768 kB in that file, a sync after eight | 303 MB/s |
| three logs | writes of 352 kB in a ring of 2 GiB, each synced | 267 MB/s |

| seconds | 0-27 | **27-42** | 42-66 | **66-75** | 75-102 | **102-111** |
|---|---|---|---|---|---|---|
| a read's mean, ms | 0.1-0.4 | 2.2-3.2 | 0.1-0.2 | 1.7-2.6 | 0.1-0.4 | 1.4-1.7 |

Offered 1,100 MB/s of writes, it took all between the waves. **In a wave it took 450 to 510 MB/s, at 11 ms a read.** The earlier controls were too short to meet one.

**What a wave slows.** One thread with one request in flight went through these patterns in turn, for 50 ms each, in MB/s:

| | calm | in a wave |
|---|---|---|
| 512 kB, round a file of 18 GiB | 2,974 | **555** |
| 2 MB; 128 kB, likewise | 4,738; 1,206 | 605; 418 |
| 512 kB, appended to a new file | 2,289 | 547 |
| 512 kB, round a file of 32 MiB | 3,012 | 2,976 |
| reads of 512 kB | 3,210 | 3,368 |

So in a wave, each 2 MB of blocks that were not written lately costs 3 ms, whatever the requests' size. We infer that the host is writing back its cache, but cannot see the host.
A small ring would escape that, but a log must keep 30 s.

## The roofline

| for each save, with the collector in its steady state | kB written |
|---|---|
| four logs | 13.0 |
| storage's new values and journal, three copies | 9.0 |
| the collector's copies, and runs | 7 |
| all | **29** |

Beside the job's reads and discards, a wave left the cluster 320 to 410 MB/s. That is **11,000 to 14,000 saves a second**, or 14,500 to 18,500 while the collector rests.
Between waves the cluster caught up at 30,000 to 39,000. Waves shrink with the bytes written: they lasted 8 to 13 s at 20,000, up to 3 s at 14,000, and did not show at 11,000.

## What each change gained

Each pair is of steps of 72 s on one cluster, with the changes switched at run time. Cells are a save's p50 / p99 in ms.

    ledgerline-bench real-conditions --rate 20000,11000,11000,... --length 72s --warm-up 3s --pause 5s --no-audit --timeline

| saves a second | unchanged | spread writes | and the collector gives way |
|---|---|---|---|
| 11,000, twice in turn | 9.3 / 19; 8.3 / 15 | | 8.2 / 14; 8.6 / 16 |
| 14,000 | 14 / 207 | 14 / **454** | 13 / 35 |
| 20,000 | 19 / 3,107 | | **85** / 3,426 |

**The row for 14,000 proves nothing.** Each step had two waves, the last step's were the weakest, and the first step's collector had only begun. So we cannot say what either change gains by itself.
At 20,000 the collector rested for 5 s of each wave, and the logs and new values alone still filled the disk. Files reached 1.52 times the data once, so it now rests for half as much debt.

The neighbour is repeatable. It is `fio`, with three direct writes of 1 MB in flight for 40 s, and gets 2,983 MB/s alone. One step each, at 11,000:

| | unchanged | both changes |
|---|---|---|
| saves a second | 10,997 | 10,977 |
| a typical second's p99 beside it, ms | 44 | 26 |
| the worst second's | 2,085 | 762 |
| the step's p99: save; sync | 447; 302 | 200; 31 |
| the neighbour's MB/s | 1,525 | 1,979 |
| p99 is back after | 1 s | 1 s |
| later, one storage node's disk is held to two requests a second for 2 s: the worst second's p99 | 97 | 13 |

`repair --rate 8400 --length 10s --memory 256MiB --pipeline-nodes 6` then copied 304 MB/s, with a p99 of 19.2 ms against a calm 12.5.

## Ten minutes at 12,000

One run of `real-conditions --rate 12000 --length 10min --pause 10s`, with both changes. Every answer was right, and the audit passed. **It missed the target, and no rate has yet met it for ten minutes.**

| | p50 / p99 / p99.9, ms | p99 / p99.9 without 2 s in which the disk paused |
|---|---|---|
| save | 8.6 / **63** / **491** | **47** / **295** |
| sync | 4.1 / 24 / **318** | 23 / **179** |

For about 90 of its first 125 s, the host withheld 7 cores, and a second's p99 was about 40 ms. Afterwards it withheld none: a typical second had 13 ms, about ten had over 25, and the worst had 184.
A save cost 664 µs, 1.41 requests and 28.8 kB. Files reached 1.44 times the data, and the largest node 252 MiB of its 256. The rate on half the cores has not been measured.

## The collector's CPU

Its sweep was a third of its time, and copying into fresh memory another quarter. The sweep now builds only the keys that it wants (`visit_pointers` in `native/leaf.rs`), and a lap keeps one buffer.
We have no paired run of that. The collector now takes 9 µs for each kB that it writes. Before, on a busy machine and a smaller store, it took 12.

In the steady state at 20,000, a save costs 466 to 484 µs. At 12,000, storage's event loops take 3.8 cores, the pipeline 2.9, the collectors 0.6 and the writers 0.6.
In a profile of three stores, a quarter of the loops' time was sockets and epoll, and no function of ours had over 5%.

## Not built

- **Front-coding the keys in a log's frames.** In a real segment, a save has 3,346 bytes, of which 335 are shared with the key before. With shorter lengths that spares 5% of all bytes written, for a new stored format. Padding is 6% of a log's bytes at 6,000 saves a second, and less at higher rates.
- **Writing three logs of four.** It spares 11%, but commits would again wait for the slowest log.
- **More garbage.** Files are at 1.45 times the data already.

The first two together leave 490 MB/s at 20,000, which is still more than a wave takes. That rate needs a second disk, or a steady one.
