# Status

**As it stands:** no known bug loses data or answers wrongly, beyond limits that their files prove. With default settings the main job has lower median latency than at 7f152596, and no higher rate.
The one large gain, the native engine, is off by default.

## Worst first

1. **Every headline target for storage, the pipeline and backups is missed or unmeasured.** [The runs](first-speed-work.md) have steps of 8 s. Nothing ran for ten minutes.

   | | now | 7f152596 | target |
   |---|---|---|---|
   | real conditions, 20,000 saves a second: p99, ms | 56 to 2,847 | 46 to 4,035 | 25 |
   | server µs a save there; with `--engine native` | 634 to 814; 439 to 497 | 609 to 951 | 300 |
   | in memory, 15,000 a second: save and sync p50, one quiet pair | 9.2, 5.1 | 11.1, 6.7 | 6.5, 4 |
   | the top rate in memory | 29,800 to 33,500 | 24,100 to 34,200 | 50,000 |
   | client µs a save there | 255 to 265 | 250 to 282 | 130 |

2. **Slower than 7f152596:** disk requests for a save, by 27 to 70%. A restore of 700 MB, 11 s against 7 to 9. Long keys with long shared parts, up to twice in the window.
   Random gets beyond memory, writes and very large clears [in the default engine](resident-index.md). A load in key order, by 8% when last timed.
   Two runs beside a noisy neighbour were worse too, on a machine too busy to tell.
3. **[The native engine](native-engine.md) is not ready.** Its p99 was worse in five steps of six, by its own fault or the disk's. It has four open bugs, none of which loses a row, and three shapes are slower than on RocksDB.
   A series of patches there mends most of the bugs, and is not applied.
4. **Fresh seeds still fail now and then.** Two of the last 6,200 did, both on progress. One was [a bug](bugs/mounting-hides-logs.md), and is fixed.
   **The other is open, and may fail one CI run in five, by a rough estimate.** In seed 1799431253095636, values of 100 kB keep shards of 4 kB moving for as long as clients write, and the run demands rest before its mistake. Nothing is lost.
   `a_forced_recovery_names_the_keys_without_a_copy_and_serves_the_rest` timed out once at a load of 100, for no reason that was found.
5. **The simulator no longer runs the default cache of rows,** which moved into the RocksDB engine. Socket threads have shown no gain, and no real-process check reaches them unaided.
6. **Open, and losing nothing:** [forced-waits-for-retired-logs](bugs/forced-waits-for-retired-logs.md) is new. [The known issues](../docs/known-issues.md) have the rest, and none of them was closed.
7. The unreleased formats `identity` and `register` 7 changed in place at eb8efcfb. Folders of 3cd6cf4 and 7f152596 open. A restore's memory is outside `--memory`.

## By subject

| subject | seen to hold | not done |
|---|---|---|
| Lost data and wrong answers | The four last gaps are closed, or proved to be limits. Both failing seeds of `history choose` pass. Quillbox uses `changes_since` | [Erasing](erasing.md) has one mechanism for eleven, but 606 lines for 430. `scripts/demo` and most new mutants were not run, nor `salvage` of a log on real processes |
| Storage | Both indexes, io_uring with a fallback, no cache of pages, a collector that copies without the lock, throttling to the drain rate, `--log-dir`. A review of each engine found no lost or wrong row, and seven other bugs | The targets. The logs' requests. Large stores and the time to restart. clear-behind-unwritten-rows is only narrowed |
| The pipeline | [Early reads](early-reads.md), model-checked and on by default. A review by reading found no stale one. [Rounds follow load, and socket threads](front-threads.md) | Threads for roles and heartbeats, the bulk transport, the hot key, overload, the pauses, TLS and 2,000 connections |
| Backups | [Parts on many nodes](backup-at-scale.md), compression, encryption, restores that the cluster runs behind locks, and the faults of S3. A catalogue of 40 TB takes under 100 MB | Restores stay at 120 MB/s with any number of workers, and the rest scales under 1.7 times a doubling. Storage filling itself. The cost to the main job. A review |
| The C API and the layers | `fdb_c_api_tester` passes 13 of 13, and Java's integration tests 24 of 25, the other needing tenants | The layers' additions, the shell, the guide |
| Scale, snapshots, tenants, the standby | | All |
| Promises | [The check](promise-checks.md) broke none in nine runs of the harness and 23 of scenarios. Nor did two more at 08eda627, the last change to the product, with seeds 327215230 and 882427971: 75 faults, 141,000 commits, six restores | B8, B10 and B11 were reworded for the new restores. One rig, and rotating scenarios and mutants in CI. 53 repeated runs of code are unread, most of them layouts |

## Changes to fault tests

[The table](promise-checks.md#the-changes-to-fault-tests-since-63ebda1c) has those up to a8a41bdb, with a second reader's verdicts. These came later, and were read a second time too:

| commit | what changed | verdict |
|---|---|---|
| 979880de | Both outside checkers make early reads | As strict |
| d3b5125d | A resumed restore has slow links between nodes, which b57242fb had lost | Stricter. It does not assert that a page times out |
| be222990, 0c986e24 | If no damage strikes a row of the native journal, nine earlier stores are tried | The same checks of rows. **For that new kind of file, a strike is easier to get.** A later commit, without a second reader, restored all other kinds |
| c286ddb7 | A new story of a known issue. A ten-minute search was switched off | The search runs again, and finds its seed |
| bc88daa6, 13b31e6f | A mistake was left out if writes kept the shards moving | Weaker, and undone |

## Next

1. Apply the native engine's patches, find why its p99 is worse, and make it the default. Then win back the disk requests: the cache of values has only an eighth of the engine's cache.
2. The kernel's wake-ups and small messages are now the largest cost of servers and clients alike. A parted front is slower than a lone one, and nobody knows why.
3. A review of backups, and restores that fill storage directly. Then snapshots.

Processor time limits the work. With eight builders on 32 cores, no local run could time anything but CPU.
