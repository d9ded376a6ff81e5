# The redesigned store, checked from outside

**As it stands:** at 6002e73c, a record of 6.8 million acknowledged commits, 16 million gets and scans and 167 restores shows **nothing lost and no wrong answer.** Two promises of speed were broken:
[a lossy machine is not named](bugs/lossy-sequencer-not-named.md), and [a backup fell behind two slow workers](bugs/late-part-goes-to-slow-worker.md). The checker had written none of the code, and then fixed the second.

## The question for one machine of 32 cores

Does a wide pipeline keep its promises on real processes, with power cuts under tens of thousands of commits in flight? Do a backup's late parts, the logs' borrowed memory,
the resolvers' settling ranges and the engine's flushes of deltas? And does every scenario pass on this code? Such a cluster has 28 nodes, and its load takes as many cores again as eight shared ones have.

The machine was held for 47 minutes. Up to nine clusters ran at once, and its host withheld 5 to 34% of its time. So no time here is a benchmark. Every run on it is counted below.

## What a record can show

| promises | how | verdict |
|---|---|---|
| W1, W3, P1 to P5, T1, T4 to T7, T11 | Both [checkers](../docs/promises.md) replay every attempt by its receipt | held |
| W2, P6, G4, D28, S2 | Power cuts on ext4, with old and empty disks | held |
| T2, T3, T8, and real-time order between processes | The scenarios' recorder, through the C API | held |
| T9, F1, F2, R1 | Large transactions, a feed in each heavy recording, holds and snapshots | held |
| B1, B3, B17 | Restores of middle and last versions, in place and elsewhere, against the replay | held |
| B20 | `backup status`, twice a second | **broken** in 3 of 10 trials with two slow workers. Fixed |
| G1, G31, G13, O6, D6 | Each client's pauses, `check`, and peaks of memory | held |
| G6, O7, O1 | `loss` | **broken** in 7 of 7 runs |
| A4 | `hostile` | **broken** once in 32 attacks: beside `large-gets` a hot key kept 63%, for 70%. Seeds filled all idle cores. It is marked for a known issue |
| the others that [a scenario checks](../docs/verdicts.md) | [Below](#the-scenarios) | held |
| S4, S9 to S11, P7, U, Y, N, Z1 | | **not checked:** full size, wrong clocks, upgrades, a standby, tenants, and the loss of a zone. Nor were torn sectors or slow links |

## Runs aimed at the new parts

These are further scenarios, which are not in this tree. Each node has ext4 on a loop device, which a cut shuts down without a flush. Beside the scenarios' own clients, `ledgerline-faults record` gives the load.
A backup's later snapshots are held to 10 kB a second, so that a restore needs every log file. Commits and reads are the heavy recorder's.

| aim | runs, nodes | what was done | commits | gets and scans | restores |
|---|---|---|---|---|---|
| Power cuts under floods | 3: two of 28 with an order team and TLS, one of 7 | 29 cuts of all, 16 of the pipeline or of logs, 10 old and 10 empty disks | 408,000, and 308,000 of floods | 2.0 million | 9 |
| A backup's late parts | 7, of 16 to 20 with TLS | 40 times, one to three workers had a slow or hung store, or were starved, frozen or killed | 2.66 million | 8.4 million | 38 |
| Borrowed memory | 3, of 18 to 34 with 256 MiB | 21 times, 9 to 11 storage servers or all workers fell behind, some as two logs lost power. In the two runs of 18, shards were then forced onto the logs' nodes | 424,000 | 1.3 million | 9 |
| Resolvers' ranges | 2, of 16 with four resolvers | A heavy load jumped about among the recorded keys. 51 changes of ranges, and 24 faults just after one | 222,000 | 825,000 | |
| Flushes of deltas | 3, of 5 with up to 600,000 keys | 22 cuts of all and 17 of some, 19 of them as a checkpoint was written. Small rows filled the journals, and 20 million were compared | 332,000 | 934,000 | |
| The fault harness | 5: two of 24 with an order team, three of 5 to 7 | 97 faults. Four runs had TLS and a backup, and one had 32 MiB a node | 1.03 million | 2.7 million | 12 |

Nine of these runs had the backup's fix. The scenarios' recorder added 1.4 million commits in all.

- **Floods.** At 40 cuts, 12,700 to 123,000 commits were in flight, with a median of 40,000. That counts from the call, so many were still in the client. Each wrote two far keys and added to a sum.
  All that were acknowledged were there whole. None of 4.7 million that were refused was, and none was left unknown. Commits resumed within 3.3 s of the nodes' start.
- **Late parts** do move: a preloaded library noted who wrote each file, and delayed it. With one bad worker the lag stayed under 4 s. With too little load for several parts, nothing moves, and the leader's own node was never slowed.
- **Borrowed memory.** No node passed 228 MiB of 256. Nothing outside shows the loan, except that logs grew from about 45 MiB to 75 or more once subscribers were behind.
  Quillbox ran beside it, with every answer right. At 4,000 saves a second it never caught up between these faults, and we did not find out why.
- **Ranges.** A new hot range was cut within 3.4 s in the first run. An even load got 3 and 2 cuts in 20 s, and **left the resolvers 17 to 99% busy.** Its keys differ in cost, so that may be [resolver-ranges-ignore-cost](bugs/resolver-ranges-ignore-cost.md).
- **Deltas.** A probe in the kernel counted 28 flushes of deltas in 12 s, over all clusters, during the first such run. No cut is known to have struck one midway.

## The scenarios

64 were played, with random seeds. `famine` was not, nor were the three that need another release. Four failed:

| scenario | runs that failed | why |
|---|---|---|
| `loss` | 583956640 (102 s), and six more, two of them on another machine | [A bug](bugs/lossy-sequencer-not-named.md) |
| `auto` | 570004925 (122 s), and three more | Proxies or resolvers did not join again. In the run that we traced, the sequencer and resolvers were about 75% busy together, and they join below 70%. It held once on a machine with quicker cores. So it depends on the machine |
| `dropped-history` | 502423258 (135 s). A second run held | **Its own fault.** It spared the fullest machine, which no longer has every shard, so its keys were written off. It took the feed's clear for a wrong answer. In two runs that forced this, a copy that followed the feed equalled the cluster. It now spares an owner, and held on that seed |
| `hostile` | 350412178 (344 s) | See above |

**These 60 held:** `application` 618663531 (82 s), `backup-turns` 309375202 (276 s), `broken-hold` 187310882 (98 s), `bulk-load` 648021593 (68 s), `calm --plant` 378584376 (58 s), `carry-on` 360313591 (32 s), `comeback` 799344853 (187 s), `copy-rate` 89138034 (51 s), `costly-check` 988816068 (21 s), `counts` 665282819 (50 s), `damage` 687056981 (154 s), `damaged-backup` 707399925 (89 s), `details` 128174175 (38 s), `disks` 502023126 (115 s), `exclude` 57750397 (196 s), `exclude-backup` 433420262 (75 s), `exclude-logs` 695634602 (75 s), `flapping-link` 383560728 (100 s), `forwarder` 402793643 (61 s), `frozen` 496423890 (102 s), `gentle` 969182455 (41 s), `grey` 89349572 (348 s), `growing-front` 903009680 (149 s), `held-restart` 811599006 (42 s), `hot` 625709502 (59 s), `huge` 134454208 (212 s), `leaps` 403541368 (124 s), `loaded` 248964241 (166 s), `lost-shards` 988213174 (61 s), `many-resolvers` 788219963 (24 s), `memory` 259918759 (67 s), `moved-disk` 203301761 (49 s), `no-plain-text` 460894746 (22 s), `no-quorum` 483479914 (33 s), `old-logs` 778866365 (137 s), `one-seed` 714107647 (69 s), `overload` 226578129 (75 s), `own-zone` 76742968 (40 s), `priorities` 272312855 (49 s), `ranges` 483054306 (63 s), `ready` 340704202 (38 s), `restore-beside` 691359309 (72 s), `restore-twice` 18766503 (81 s), `returning-history` 165502375 (91 s), `rot` 554154193 (232 s), `salvage` 1039035079 (92 s), `short-queues` 926042710 (49 s), `starved` 157257064 (79 s), `status-key` 188197302 (49 s), `strangers` 812763451 (111 s), `swapped-stores` 14283548 (50 s), `tools` 659086069 (24 s), `truth` 763435554 (142 s), `tuples` 472225393 (16 s), `turn-wait` 216306636 (31 s), `turns` 853317498 (220 s), `unmounted` 898734292 (143 s), `unwritten` 878493195 (96 s), `waiting` 341708129 (70 s), `word` 709909685 (97 s).

`calm --plant` caught its ten violations. `rot`, `exclude`, `turns`, `application` and `backup-turns` held again with the backup's fix.

**Our own mistakes.** Of the five runs with a written-off feed, one could not mount its store, one misread the clear, and one missed the trigger.

## Fresh seeds

| build | plain | `--wide` | `--ordered` | `--contended` | failed |
|---|---|---|---|---|---|
| 6002e73c | 4,240 | 276 | 552 | 600 | 12307352294117, which did not go on from a forced recovery. And `--wide` 13881297584031, where an exclusion did not end in 56 s, and status gave a shard no copy. No disk was lost there, and commits went on. Its cause is not known |
| that, with the backup's fix | 2,080 | 144 | 288 | 288 | none |

## The final code

The question for a second such machine: does the final code pass `scripts/test-long`, 50,000 fresh seeds, the full model check, the scenarios and the heavy recordings? Together they take about 30 hours of a core.

The code was 90d2cada, and the machine was held for 57 minutes. One of its authors ran the checker's scripts again.

| check | result |
|---|---|
| Seven heavy recordings, on narrow and wide pipelines, with power cuts | Nothing lost or wrong |
| All 63 scenarios that CI can draw, with 1.07 million commits of their recorder and the heavy runs' | 63 held. `exclude` was run twice, and **broke G1 in its first run,** with seed 830205724 |
| The two long sweeps of `scripts/test-long`, and its mutant, `addressee-unchecked` | They pass, and it is caught |
| Fresh seeds | 14,250 passed, and 5,000 more on another machine. None failed. The aim was 50,000 |
| The full model check, of 121 tests | 118 pass. **[One fails](bugs/rival-failovers-unnamed.md).** The two of `pipeline::bounds` that judge adds had not ended after 13 minutes on half the cores each |

In that run of `exclude`, all machines lost power, and three were destroyed within two seconds. Commits paused for 11 s, until the harness ran `confirm-start`. From its log, that is [the wait after a power cut](bugs/power-cut-waits-for-one-machine.md), which the scenario does not allow for.
We have not traced it further. The second run had another seed, and so does not answer it.
