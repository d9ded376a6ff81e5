# The second speed work, against 7f152596

**As it stands:** with five times more data than memory, a save takes a third less server CPU, and its median latency is 36 to 59% lower. In memory, the top rate is 14% higher, but a save at 15,000 a second costs 9% more CPU.
**Neither build keeps a save's p99 within 25 ms at 20,000 a second.** At 12,000 the new one did in two runs of three, and had 624 ms in the third, which is worse than any old run.

7f152596 and 25daf546 ran in turn, three times each, on an otherwise idle VM of 32 AMD EPYC threads with one disk: 16 nodes, 1 ms apart, `--release` builds with default settings.
Each used its own benchmark and client library, and every run loaded new data. Every run is shown. Latencies are p50 / p99 / p99.9 in ms, CPU is in µs a save, and percentages compare medians.
"Withheld" is how long the VM's processors waited for the host's, in seconds over both commands of that run. It was higher for the old build in two pairs of three.

**Limits.** Every answer was checked, no save or sync failed, and each `quillbox` run passed its audit. **The data of `real-conditions` was not audited afterwards.**
The new build's collector first ran 18 s into the last step, and the old one's at about that step's start. So these runs do not show the steady state, and they favour the new build's CPU, requests and bytes at 20,000.
[Over 400 s](disk-queue.md), an earlier commit took 479 µs, 1.20 requests and 27.5 kB.

## With five times more data than memory

    ledgerline-bench real-conditions --rate 12000,20000 --length 45s --warm-up 2s --pause 10s --no-audit --timeline

| build | run | load, MB/s | files over data, at most | peak node memory, of 256 MiB | withheld |
|---|---|---|---|---|---|
| 7f152596 | 1 | 87 | 1.42 | 239.9 | 203 |
| | 2 | 81 | 1.42 | 229.7 | 94 |
| | 3 | 87 | 1.42 | 229.0 | 87 |
| 25daf546 | 1 | 90 | 1.42 | 231.2 | 25 |
| | 2 | 93 | 1.42 | 229.5 | 155 |
| | 3 | 96 | 1.40 | 229.4 | 12 |

| offered | build | run | saves/s | save | sync | server CPU | client CPU | disk requests a save | kB written a save | seconds with a save's p99 within 25 ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 12,000 | 7f152596 | 1 | 11,998 | 15.1 / 68.0 / 101 | 8.2 / 26.1 / 73.3 | 921 | 518 | 1.08 | 24.6 | 25 of 44 |
| | | 2 | 11,987 | 13.5 / 25.3 / 36.2 | 7.7 / 16.5 / 35.1 | 885 | 501 | 1.17 | 24.5 | 30 of 44 |
| | | 3 | 12,004 | 12.1 / 27.6 / 43.3 | 7.0 / 12.8 / 35.0 | 856 | 498 | 1.21 | 25.2 | 34 of 44 |
| | 25daf546 | 1 | 11,984 | 8.6 / 19.3 / 27.0 | 3.9 / 8.5 / 32.7 | 613 | 512 | 1.22 | 24.9 | 42 of 44 |
| | | 2 | 12,000 | 9.1 / 18.7 / 26.8 | 4.1 / 9.5 / 32.7 | 614 | 504 | 1.22 | 24.6 | 41 of 44 |
| | | 3 | 11,982 | 8.2 / **624** / **707** | 3.7 / 8.1 / 24.6 | 593 | 492 | 1.25 | 24.8 | 33 of 45 |
| 20,000 | 7f152596 | 1 | 16,090 | 2,456 / 8,479 / 9,921 | 2,349 / 8,323 / 9,708 | 816 | 345 | 1.46 | 27.1 | 0 of 47 |
| | | 2 | 19,111 | 25.3 / 1,800 / 2,527 | 10.3 / 1,715 / 2,486 | 694 | 359 | 1.18 | 27.4 | 0 of 45 |
| | | 3 | 17,592 | 28.3 / 5,497 / 5,759 | 11.9 / 5,460 / 5,730 | 710 | 352 | 1.17 | 27.2 | 0 of 45 |
| | 25daf546 | 1 | 19,763 | 11.1 / 706 / 1,689 | 4.8 / 579 / 1,064 | 468 | 363 | 1.08 | 23.7 | 35 of 45 |
| | | 2 | 19,779 | 14.7 / 704 / 1,835 | 5.8 / 539 / 1,162 | 438 | 339 | 1.02 | 23.4 | 20 of 45 |
| | | 3 | 19,995 | 11.5 / 1,714 / 2,816 | 5.0 / 1,555 / 1,639 | 461 | 353 | 1.09 | 23.4 | 20 of 45 |

Requests and bytes come from /proc/diskstats, since the old benchmark does not count them. On the new build they agree with the benchmark within 2%.
At 20,000 the old runs never started 524,034, 110,211 and 320,433 transactions, and the new ones 21,103, 16,004 and 542. Every run ended behind, so its tail is understated. The old run 1 had one recovery.

Server CPU is 31% lower at 12,000 and 35% lower at 20,000. A save's p50 is 36% and 59% lower, and a sync's 50% and 58%. The load is 7% faster.
Client CPU is the same. At 12,000 so are the bytes, and a save makes 4% more requests.

**The tail has two sources.**

- **The disk slows down, under both builds.** In five runs of six, 32 to 40 s into the step of 20,000, a read's mean time rose from 2 ms or less to about 10, while the bytes written and the nodes' CPU fell. The old run 1 was slow almost throughout. The new build read no evicted page again.
- **The new run 3 alone also stalled for 2 to 3 s at a time while reads from the disk were fast,** three times in each step. At 12,000 only saves were slow. At 20,000 a save took 1.12 attempts. That resembles the pacing of a lone client, which 1bcd3641 fixed afterwards. These runs did not trace it.

## In memory

    ledgerline-bench quillbox --rate 15000 --clients 1500 --length 6s --warm-up 2s

| step | build | run | saves/s | save | sync | server CPU | client CPU |
|---|---|---|---|---|---|---|---|
| 15,000 | 7f152596 | 1 | 15,048 | 12.5 / 24.4 / 36.9 | 7.4 / 14.1 / 26.4 | 474 | 427 |
| | | 2 | 14,972 | 11.1 / 16.5 / 25.6 | 6.7 / 9.8 / 12.5 | 419 | 414 |
| | | 3 | 14,985 | 11.0 / 18.5 / 25.9 | 6.6 / 9.9 / 16.3 | 404 | 400 |
| | 25daf546 | 1 | 14,962 | 8.7 / 14.1 / 23.7 | 4.0 / 8.8 / 15.9 | 463 | 450 |
| | | 2 | 15,013 | 8.2 / 14.4 / 36.5 | 3.8 / 8.0 / 29.7 | 457 | 451 |
| | | 3 | 15,087 | 8.7 / 17.1 / 27.6 | 3.9 / 8.1 / 14.7 | 447 | 453 |
| 1,500 clients | 7f152596 | 1 | 31,885 | 22.8 / 51.6 / 81.9 | 10.8 / 22.6 / 33.7 | 347 | 267 |
| | | 2 | 35,827 | 20.4 / 47.6 / 86.7 | 9.7 / 17.5 / 28.0 | 301 | 240 |
| | | 3 | 36,345 | 20.0 / 47.4 / 82.7 | 9.5 / 18.0 / 26.5 | 290 | 233 |
| | 25daf546 | 1 | 42,555 | 18.2 / 49.5 / 85.8 | 7.2 / 15.0 / 22.1 | 254 | 194 |
| | | 2 | 40,959 | 19.3 / 50.8 / 88.6 | 7.4 / 15.7 / 21.4 | 251 | 201 |
| | | 3 | 39,851 | 19.4 / 61.2 / 108 | 7.1 / 14.6 / 18.7 | 260 | 204 |

At 15,000, p50 is 22% lower for a save and 41% for a sync. **Client CPU is 9% higher**, outside the old range, and server CPU is 9% higher, inside it.
With 1,500 clients the rate is 14% higher, for 16% less CPU on both sides, and a save's p99 is no better. Each old run had one recovery in that step, and no new one did.
