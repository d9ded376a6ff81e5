# The first speed work, against 7f152596

**As it stands:** early reads, shorter rounds and the resident index lower median latency by 9 to 30% on a quiet host, and client CPU by up to 10%. They raise no rate, and save the servers no CPU.
The native engine saves a third of the servers' CPU, and its p99 was worse. It is not the default.

Each comparison ran on an otherwise idle VM of 32 AMD EPYC threads with one disk: 16 nodes, 1 ms apart, `--release` builds, old and new in turn, three times each except in the last table.
Each build used its own benchmark and client library. Every run is shown. Latencies are p50 / p99 / p99.9 in ms, and CPU is in µs a save.
"Withheld" is how long the VM's processors waited for the host's, in seconds over both commands of that run.

**Limits.** Every answer was checked, and each `quillbox` run passed its audit. **The data of `real-conditions` was not audited afterwards.**
Its steps last 8 s and begin 10 s after the load, so they show little of compaction or garbage collection, and one pause of the disk decides a p99.

## 017ba140 in memory, with the default engine

    ledgerline-bench quillbox --rate 15000 --clients 1500 --length 8s --warm-up 2s

| step | build | run | saves/s | save | sync | server CPU | client CPU | withheld |
|---|---|---|---|---|---|---|---|---|
| 15,000 | 7f152596 | 1 | 15,009 | 12.1 / 21.2 / 49.2 | 7.3 / 12.8 / 41.4 | 456 | 430 | 69 |
| | | 2 | 15,025 | 11.1 / 15.6 / 25.1 | 6.7 / 9.6 / 12.7 | 413 | 415 | 30 |
| | | 3 | 14,905 | 11.3 / 15.8 / 25.4 | 6.7 / 9.9 / 13.1 | 426 | 427 | 52 |
| | 017ba140 | 1 | 14,931 | 10.2 / 15.4 / 24.9 | 5.5 / 9.1 / 12.6 | 468 | 394 | 36 |
| | | 2 | 14,958 | 11.4 / 21.7 / 33.1 | 6.2 / 12.2 / 22.3 | 476 | 401 | 25 |
| | | 3 | 15,060 | 11.8 / 25.2 / 35.7 | 6.4 / 14.1 / 23.8 | 458 | 397 | 28 |
| 1,500 clients | 7f152596 | 1 | 24,071 | 28.4 / 71.8 / 116.0 | 14.6 / 30.2 / 39.2 | 354 | 282 | 69 |
| | | 2 | 34,235 | 21.3 / 52.2 / 84.8 | 9.9 / 19.9 / 47.6 | 324 | 250 | 30 |
| | | 3 | 32,157 | 23.1 / 52.7 / 82.6 | 10.6 / 19.1 / 26.5 | 348 | 272 | 52 |
| | 017ba140 | 1 | 29,766 | 25.7 / 66.7 / 111.6 | 10.8 / 22.2 / 28.9 | 341 | 265 | 36 |
| | | 2 | 33,077 | 23.0 / 57.8 / 97.6 | 9.6 / 20.2 / 27.8 | 329 | 264 | 25 |
| | | 3 | 33,534 | 23.0 / 56.3 / 91.8 | 9.5 / 19.7 / 28.9 | 321 | 255 | 28 |

By medians, at 15,000 a save costs **10% more server CPU** and 7% less client CPU, and a sync's p50 is 8% lower. A save's p50 and the top rate are inside the old range, and its p99 is no better.
Each step of 1,500 clients had one recovery, in both builds. We did not look for its cause.

## 017ba140 with five times more data than memory, with the native engine

    ledgerline-bench real-conditions --rate 12000,20000 --length 8s --warm-up 2s --pause 10s --no-audit --timeline --keep DIR -- --engine native

7f152596 ran without `-- --engine native`. † This run restarted on the data of run 2, to save time; all others loaded new data.

| build | run | load, MB/s | all files at the end, GiB | files over data, at most | peak node memory, of 256 MiB | withheld |
|---|---|---|---|---|---|---|
| 7f152596 | 1 | 82 | 26.8 | 1.07 | 209.4 | 69 |
| | 2 | 81 | 26.8 | 1.13 | 202.4 | 30 |
| | 3 † | | 28.0 | 1.29 | 218.8 | 52 |
| native | 1 | 98 | 28.1 | 1.24 | 229.5 | 36 |
| | 2 | 104 | 28.5 | 1.06 | 229.4 | 25 |
| | 3 | 90 | 28.1 | 1.07 | 229.6 | 28 |

| offered | build | run | saves/s | save | sync | server CPU | client CPU | disk requests a save | kB written a save |
|---|---|---|---|---|---|---|---|---|---|
| 12,000 | 7f152596 | 1 | 11,996 | 12.9 / 22.0 / 30.4 | 7.4 / 14.0 / 25.9 | 940 | 521 | 1.47 | 21.8 |
| | | 2 | 11,960 | 14.5 / 27.3 / 43.3 | 8.2 / 17.7 / 36.8 | 994 | 525 | 1.40 | 23.3 |
| | | 3 † | 12,070 | 17.5 / 35.9 / 45.1 | 9.2 / 22.9 / 38.3 | 1,007 | 509 | 1.23 | 30.0 |
| | native | 1 | 12,049 | 38.9 / 746 / 953 | 8.8 / 615 / 714 | 605 | 455 | 1.75 | 21.7 |
| | | 2 | 11,713 | 42.1 / 591 / 783 | 7.5 / 457 / 576 | 543 | 450 | 1.63 | 21.3 |
| | | 3 | 11,996 | 9.0 / 13.9 / 18.5 | 5.0 / 8.7 / 12.2 | 624 | 465 | 2.05 | 21.4 |
| 20,000 | 7f152596 | 1 | 20,031 | 15.9 / 41.8 / 70.1 | 8.9 / 32.0 / 80.9 | 659 | 378 | 0.87 | 23.2 |
| | | 2 | 20,016 | 20.7 / 68.6 / 140 | 11.1 / 73.4 / 169 | 671 | 369 | 0.83 | 23.0 |
| | | 3 † | 19,494 | 38.2 / 332 / 436 | 18.4 / 142 / 190 | 700 | 364 | 1.04 | 23.3 |
| | native | 1 | 20,022 | 14.8 / 88.5 / 143 | 7.4 / 47.8 / 116 | 497 | 351 | 1.52 | 21.5 |
| | | 2 | 22,336 | 235 / 1,105 / 1,178 | 165 / 1,078 / 1,150 | 454 | 329 | 1.41 | 21.1 |
| | | 3 | 18,706 | 13.5 / 763 / 806 | 6.4 / 752 / 794 | 439 | 357 | 1.53 | 21.3 |

The old benchmark does not count disk requests, so its last two columns come from /proc/diskstats over 6 s of each step. On the new build that method agrees with the benchmark within 7%.
At 20,000, the old run 3 had one recovery, and the native run 3 never started 19,854 transactions. No transaction failed.

The native engine spends 39% less server CPU at 12,000 and 32% less at 20,000, and loads 20% faster. **Its p99 is worse in five steps of six**, and it makes more disk requests.
A request usually took 0.67, 3.91 and 0.20 ms in its runs at 12,000, and 0.42, 3.89 and 0.73 ms at 20,000. The disk paused for a second in run 1 at 12,000 and in run 3 at 20,000.
These runs do not tell whether the engine or the host slowed the disk: the old benchmark does not time it.

## a8a41bdb with five times more data than memory, with the default engine

This and the next comparison ran on a second VM of the same kind. Its host was busy during run 1 of both builds. Every run loaded new data.

    ledgerline-bench real-conditions --rate 12000,20000 --length 8s --warm-up 2s --pause 10s --no-audit --timeline --keep DIR

| build | run | load, MB/s | all files at the end, GiB | files over data, at most | peak node memory, of 256 MiB | withheld |
|---|---|---|---|---|---|---|
| 7f152596 | 1 | 72 | 28.0 | 1.37 | 221.8 | 247 |
| | 2 | 101 | 28.1 | 1.07 | 222.1 | 7 |
| | 3 | 91 | 28.2 | 1.13 | 207.5 | 5 |
| a8a41bdb | 1 | 73 | 27.5 | 1.19 | 234.6 | 165 |
| | 2 | 86 | 27.7 | 1.14 | 230.8 | 2 |
| | 3 | 86 | 28.1 | 1.11 | 231.2 | 6 |

| offered | build | run | saves/s | save | sync | server CPU | client CPU | disk requests a save | kB written a save | mean ms a request |
|---|---|---|---|---|---|---|---|---|---|---|
| 12,000 | 7f152596 | 1 | 12,040 | 12.8 / 25.8 / 34.3 | 7.2 / 16.9 / 38.5 | 1,034 | 507 | 1.42 | 27.6 | 0.31 |
| | | 2 | 12,034 | 12.4 / 31.1 / 39.3 | 7.1 / 17.4 / 28.3 | 894 | 514 | 1.45 | 22.1 | 0.31 |
| | | 3 | 12,023 | 11.8 / 18.9 / 30.2 | 6.8 / 11.9 / 27.2 | 919 | 513 | 1.48 | 23.0 | 0.26 |
| | a8a41bdb | 1 | 12,035 | 21.1 / 44.6 / 66.4 | 10.5 / 26.6 / 57.6 | 937 | 435 | 1.50 | 22.5 | 0.74 |
| | | 2 | 12,012 | 10.9 / 21.8 / 40.4 | 5.8 / 11.4 / 29.2 | 1,033 | 461 | 1.87 | 22.9 | 0.32 |
| | | 3 | 11,962 | 11.3 / 17.9 / 30.1 | 5.9 / 10.8 / 24.0 | 1,024 | 469 | 1.84 | 22.4 | 0.27 |
| 20,000 | 7f152596 | 1 | 20,042 | 21.7 / 54.3 / 74.7 | 11.6 / 34.0 / 69.3 | 609 | 343 | 0.87 | 23.1 | 0.61 |
| | | 2 | 14,115 | 877 / 4,035 / 5,427 | 707 / 3,621 / 5,796 | 951 | 515 | 1.37 | 21.8 | 12.06 |
| | | 3 | 19,932 | 14.9 / 46.3 / 88.0 | 8.0 / 31.0 / 94.2 | 649 | 369 | 0.86 | 23.0 | 0.49 |
| | a8a41bdb | 1 | 15,206 | 2,347 / 2,847 / 3,029 | 2,284 / 2,742 / 2,804 | 814 | 341 | 1.37 | 24.0 | 7.06 |
| | | 2 | 19,956 | 14.4 / 56.2 / 97.2 | 7.1 / 30.5 / 89.0 | 657 | 345 | 1.48 | 22.7 | 0.61 |
| | | 3 | 19,966 | 13.9 / 71.9 / 113 | 7.0 / 38.8 / 102 | 634 | 342 | 1.47 | 22.1 | 0.65 |

The last column, and the old build's two before it, come from /proc/diskstats over 6 s of each step.
Each build fell behind once at 20,000, while disk requests were slow: the old one never started 156,207 transactions, and the new one 145,736. No transaction failed.

**The servers are no cheaper.** By medians at 12,000, server CPU is 11% higher (inside the old range), client CPU is 10% lower, and p50 is 9% lower for a save and 16% for a sync.
**A save makes more disk requests**: 27% more at 12,000, and 70% more at 20,000. Peak memory is 9 MiB higher. The load's speed and the bytes written are much the same.
Neither build keeps a save's p99 within 25 ms at 20,000.

## a8a41bdb in memory, with the default engine

    ledgerline-bench quillbox --rate 2000,15000 --length 8s --warm-up 2s

**There are only two runs of each build**, because time ran out, and only the second pair had a quiet host.

| offered | build | run | saves/s | save | sync | server CPU | client CPU | withheld |
|---|---|---|---|---|---|---|---|---|
| 2,000 | 7f152596 | 1 | 2,010 | 14.0 / 31.2 / 38.9 | 8.2 / 19.5 / 24.8 | 1,905 | 1,161 | 247 |
| | | 2 | 1,996 | 9.8 / 13.8 / 17.6 | 6.0 / 8.9 / 10.6 | 1,802 | 1,173 | 7 |
| | a8a41bdb | 1 | 1,988 | 7.9 / 13.1 / 16.7 | 4.5 / 7.6 / 10.3 | 1,957 | 1,104 | 165 |
| | | 2 | 2,002 | 7.2 / 9.6 / 11.3 | 4.2 / 6.5 / 7.4 | 1,779 | 974 | 2 |
| 15,000 | 7f152596 | 1 | 15,056 | 15.6 / 41.1 / 62.1 | 9.0 / 25.4 / 31.2 | 398 | 402 | 247 |
| | | 2 | 14,974 | 11.1 / 17.3 / 30.0 | 6.7 / 10.1 / 20.8 | 381 | 403 | 7 |
| | a8a41bdb | 1 | 14,975 | 14.8 / 27.5 / 42.4 | 7.7 / 17.0 / 22.7 | 372 | 381 | 165 |
| | | 2 | 14,966 | 9.2 / 11.9 / 22.3 | 5.1 / 7.8 / 11.2 | 384 | 377 | 2 |

In the quiet pair, a save's p50 is 26% lower at 2,000 and 17% lower at 15,000, and a sync's 30% and 25%. Server CPU is the same:
the 10% more of 017ba140 did not show here, and these runs do not tell whether the commits or the VM made that difference.
