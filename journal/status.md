# Status

**As it stands:** the native engine is the only one, and the first large gains are on by default. The headline targets are still missed.
No known bug loses data or answers wrongly, beyond limits that their files prove.

## Worst first

1. **20,000 saves a second are held, but with a p99 of seconds.** Over 400 s it was 4.9 s, in waves about 40 s apart. Nothing ran for ten minutes. [Three alternating runs](second-speed-work.md):

   | | now | 7f152596 | target |
   |---|---|---|---|
   | real conditions, 12,000 a second: p99, ms | 19, 19, 624 | 25 to 68 | 25 |
   | 20,000 a second: p99 | 704 to 1,714 | 1,800 to 8,479 | 25 |
   | server µs a save there | 438 to 468 | 694 to 816 | 300 |
   | in memory, 15,000 a second: save and sync p50 | 8.7, 3.9 | 11.1, 6.7 | 6.5, 4 |
   | the top rate in memory | 39,900 to 42,600 | 31,900 to 36,300 | 50,000 |
   | client µs a save there | 194 to 204 | 233 to 267 | 130 |

   Two later fixes, of pacing and of invitations, have not been timed so.
2. **Reviews found two losses and two wrong answers in the new code. All are fixed, and none was in a release.** A restore into a moving shard could lose it, and a lagging replica could serve a restored shard empty.
   A store too full to convert [revived cleared rows](bugs/old-index-revives-cleared-rows.md). `export` could overwrite a file.
3. **Slower than 7f152596:** CPU for a save at 15,000 a second in memory, by 9%. Overwrites of 2 kB keys, 1.9 times, and eight other phases of [the engine's shapes](engine-disk-load.md), by 2 to 44%.
   A large cluster now begins with a lone front, so a sudden load waits for seconds until it has grown.
4. **New and open, losing nothing:** [lone-client-paced](bugs/lone-client-paced.md), which is partly fixed; [full-front-does-not-part](bugs/full-front-does-not-part.md); record stores at a snapshot of a prefix.
   An open snapshot, and a restore on a node of under 2 GiB, can pass `--memory`. [Wide seed 7109](leads.md#wide-seed-7109) fails on progress.
5. **The guides narrow five promises:** F2, D6, G6, G8 and G30. [The check](promise-checks.md) says how.
6. No model checker covers the socket threads, or restores that bypass the logs.

## By subject

| subject | seen to hold | not done |
|---|---|---|
| Lost data and wrong answers | All reproducers, as before | [Erasing](erasing.md) has one mechanism for eleven, but over 606 lines for 430. `salvage` of a log has not run on real processes |
| Storage | One engine, with its four known issues closed, and reviewed. Old stores convert in little room. 1.2 requests a save. A load at random of 191 MB/s | The tail, CPU, and 27.5 kB a save. A load in key order is 124 MB/s. A disk's pause is felt, and a neighbour for 6 to 7 s. The 30 GB store. clear-behind-unwritten-rows |
| The pipeline | [Read versions in one round trip](client-confirms.md), reviewed by reading. Connections on threads. [A fair queue](fair-admission.md), with 99% of the top rate in overload. [Three known issues closed](judging-service.md). Gaps of 47 and 316 ms | The bulk transport. The hot key gets 232 a second. 2,000 connections get 5,960, through a full forwarder. The slowest saves in a failure take 0.3 to 2.4 s. Three of its known issues. 20,000 seeds |
| Scale | [Proxies and resolvers follow load](shape-by-load.md) without a recovery, model-checked and reviewed. Twelve storage machines followed 10,000 to 40,000 a second, with TLS and a backup | The run on 120 machines: a save takes 15 pings on twelve already. 1,000 processes did 4,205 a second, with a p99 of 2.1 s. Checking before ordering |
| Backups | [Restores past the logs](ingestion.md) at 334 and 368 MB/s, from 119 and 136, before the review's fixes. A lag within 3.9 s. Two reviews | Only snapshots scale 1.7 times a doubling. 64% of the disk, for 70. The cost of 5% is not shown |
| Snapshots | [All features](snapshots.md), reviewed. Readable in 50 ms. A scan of 1 GB through two kills was exact, and DuckDB read its export | That scan at 5 GB. The cost to the main job is lost in noise |
| The C API and the layers | As before | The layers' additions, the shell, the guide |
| Tenants, the standby | | Nothing is on main |
| Promises | Eight runs of the harness and 40 of 41 of scenarios. One rig for networks. CI rotates scenarios and mutants | One format for histories. Every mutant, and 100,000 seeds. The comparison with FoundationDB |

## Changes to fault tests

[The table](promise-checks.md#after-the-native-engine-snapshots-and-the-changing-front) has those since ee025381, with a second reader's verdicts. Eight commits were weaker, three of them without the label, and their tests were restored. These differences remain:

- The restored test of large commits paces 50 kB at a backlog of 600 ms, where it was 300.
- Leaves may have their new share of memory, where the bound was a quarter. A lap's position is no longer stored, or checked.
- The model check of the pipes went with them. Nothing tests that a socket's last bytes arrive before it closes.

## Next

1. End the waves at 20,000 a second, and run for ten minutes.
2. Review and land the bulk transport and tenants' rights.
3. Make the front grow sooner, and then run on 120 machines.
