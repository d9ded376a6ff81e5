# The runs that checked the promises

**As it stands:** [docs/verdicts.md](../docs/verdicts.md) lists each promise and its check, and this page the runs, newest first. That page at 7f152596 has a verdict for each promise at 3cd6cf4 and at ffcb500, to which the marks below refer.

## Every scenario, at protocol 12

All 63 scenarios that CI draws were played with random seeds at 583ec2c8, most of them twice, and once at f4b64f14. So was `upgrade`, from the real build of 252a0406. They shared 32 cores with other work, at a load of 25 to 180.
The longest, `grey`, took 331 s of the 480 that CI allows. `famine`, `hostile`, `stop-and-restart` and `two-releases` were not played.

Two runs failed. `lost-shards` had [a race of its own](bugs/lost-shards-notes-moving-owners.md). `strangers` hung at f4b64f14 beside an example program of 583ec2c8, whose messages differ, and held with the right one.

### The changes to fault tests

Every verdict is by reading. 0346c258, which mends `lost-shards`, is this reader's own, and is not judged here.

| commit | what changed | verdict |
|---|---|---|
| f6bf2e46 | A plain restart's story has its own checks | As strict: they are those of 252a0406 |
| 815ed688 | A refused `salvage load` is tried again if it names a destroyed machine | **A little weaker.** Every row must still come back in time. But a refusal passes even if that machine has been declared lost already, and errors of the declaration are ignored |
| 4a909189 | The story of a new controller is no longer expected to fail | **A little weaker.** It applies the metrics' rule itself, and so would pass if the metrics or the console dropped it |
| 3ab59472 | An ingestion behind a full disk plays four seeds, of which one must catch up | As strict |
| 08c88843 | The late nodes play 40 seeds, and the cluster file is edited as the commands advise | Stricter on the whole |
| 4926a48e | The C API's commits are forgotten for a lost read version, and not a future one | As strict |
| ec9cd4f6 | A standby's story leaps after the disks are copied | As strict: it still asserts that the restart lands below the standby's version |
| 13d6e74a, cb29a00d | A finished restore is checked before another, and a refusal has one line | Stricter. They mend 5b02a808 and 80c322e9 |
| a496b542, 825efda1 | Expected failures must pass, and the model of sites has a further step | Stricter |

## After tenants, purges and the transport for bulk

No run lost an acknowledged commit, or gave a client a wrong answer. Every run is listed, and ran once, on 32 cores at a load of 13 to 74.
`ledgerline-faults` ran with `--rate 1000 --clients 100 --nodes-per-machine 1`, and kept every promise:

| build | seed | further options | faults | commits | gets and scans compared |
|---|---|---|---|---|---|
| 95150fd8 | 952147773 | `--machines 6 --keys 10000 --tls --large-clients 1 --held-feed --seconds 120 --faults kill,freeze,partition,large-commits,empty-disks,empty-logs,old-logs,lagging-log,frozen-proxy,replace,power-cut` | 18 | 78,252 | 209,818 |
| b5b4f4e7 | 584776239 | `--machines 5 --memory-mib 32 --keys 200000 --snapshots --seconds 150 --faults power-cut,power-loss,old-disks,empty-disks,flipped-bits,full-disks,failed-disks,kill,storm -- --purge-after 10s` | 18 | 110,395 | 293,737 |
| b5b4f4e7 | 497032634 | `--machines 8 --pipeline-machines 5 --keys 10000 --backup --snapshots --tls --held-feed --seconds 150 -- --purge-after 10s` | 18 | 184,887 | 277,224 |
| b6e6ee3d | 929126518 | `--machines 6 --keys 10000 --tls --large-clients 1 --seconds 80` | 12 | 100,329 | 144,982 |
| b6e6ee3d | 804528381 | `--machines 5 --memory-mib 32 --keys 200000 --snapshots --seconds 80 --faults power-cut,power-loss,old-disks,empty-disks,flipped-bits,full-disks,failed-disks,kill,storm` | 12 | 60,626 | 161,383 |

**Scenarios that held at b5b4f4e7:** `copy-rate` 701014699, `damage` 561701153, `details` 570760917, `exclude-logs` 223660288, `huge` 684381865, `loaded` 18780643, `memory` 263828294, `no-plain-text` 570221457, `priorities` 667226859, `restore-beside` 299617182, `short-queues` 924852897, `unwritten` 313459444.

**Scenarios that held at b6e6ee3d:** `rot` 614599430.

**Not run:** the other scenarios, among them `hostile` and `hot`, and any later build. No run's clients were tenants: [their review](tenants.md#a-second-reader) is apart.
Two runs had `--purge-after 10s`, but nothing counted their purges. A reading of 73d6861b, which added those, found no way to lose data.

**Earlier, at be277424,** the harness held with seed 2316436814 (20 faults, 219,274 commits, with a backup, snapshots and TLS) and with seed 1602113049 (15 faults, 182,814 commits, 12 machines).
So did `priorities`, `damage` and `stop-and-restart`. Of that time's changes to fault tests, fe12d6d8 was as strict, and f1a3505d and ddca1968 were stricter.

**The list of promises** lost none, and reworded G21: a commit of 10 MB fails on "much narrower" links, not on all narrower ones. It has no entry yet for tenants or purges. The guides narrow these:

| what | how |
|---|---|
| Queues behind bulk | Up to 220 ms, not 30, while both ends wait for cores |
| A failover, in the C API | A commit of over 512 kB gets 1037, not 1020 |
| A busy client's small commits | They too are paced, beside a tenant or another's hot key |
| A4 | The new known issue floods-lengthen-tenants-tails says that `hostile` can fail, but A4 does not name it |

### The changes to fault tests since d05f20d9

These go up to b6e6ee3d, and every verdict is by reading. **No mutant was run,** and none was deleted. A † marks a commit whose subject did not say that it changed a fault test.

| commit | what changed | verdict |
|---|---|---|
| 68c2dff0† | Ten new stories of floods lost their limit of twice the p99. Two more became expected failures, which stop before the check of 95%. A flood must get 40 requests through, not 100 | **Weaker, and not restored.** At b5b4f4e7 eight of the ten had 13 to 55 times the p99, one met the limit, and `beside_estimates` had not ended after 35 s. The other two kept 89% and 83%. It is a known issue |
| 62f70b5d† | A new test of shares of 1 to 3 allows ratios of 2.5 to 3.2, not 2.85 to 3.15. The test of purges makes empty writes while it waits | **Weaker, and not restored:** that test no longer shows that an idle store ends a purge. Stricter in that it looks again after the store closes |
| 7c41a19e | Runs of a log are asked for whole | **Weaker:** no run was abandoned. c316e950 restores that, and asserts its trigger |
| d8bc145f† | The unit test of the copiers' allowance went with it | As strict: the story of shard moves on a narrow network is unchanged |
| cbc7fd22, 79ef4d66 | Expected failures must pass | Stricter |
| b5b4f4e7 | A new twin of the hot key's story is an expected failure | As strict: the old story must pass, and the known issue stays |
| 9670ecd5, 9372bfe4 | Random seeds have a tenant, and purges | Stricter. A fifth of the seeds have other schedules |
| 89e0d6c8, d02f91be†, de445c52†, 8744ca69†, 90f405f1† | New fields, a shared helper, and patches that follow their lines | As strict |

## After the native engine, snapshots and the changing front

No run lost an acknowledged commit that it had not given up, or gave a client a wrong answer. Every run is listed. They shared 32 cores with other work, at a load of 50 to 135.
The nodes were of the builds below. The clients and the harness were of 296084ed. Of their source, only what generates the C header changed in between.

`ledgerline-faults` ran with `--rate 1000 --clients 100 --nodes-per-machine 1`, for four to five minutes, and kept every promise. Except in *memory*, it had 10,000 keys.

- *All:* `--machines 6`, with each fault once that needs no further option.
- *Backup:* `--machines 8 --pipeline-machines 5 --backup --snapshots --tls`, with faults drawn from all, and four restores.
- *Memory:* `--machines 5 --memory-mib 32 --keys 200000 --snapshots`, with the faults of *disks* in the next section.
- *Twelve:* `--machines 12 --zones 3 --faults operate,operate,operate,zone-loss,kill,freeze,mid-recovery,partition,quiet-deposal,frozen-proxy,lagging-log`. Its second run had `--backup --snapshots` too.

| build | shape | seed | faults | commits | gets and scans compared | longest pause where one of 10 s is promised |
|---|---|---|---|---|---|---|
| 3c85dc73 | all | 847758836 | 37 | 216,381 | 470,923 | 1.02 s |
| 3c85dc73 | backup | 173539444 | 37 | 216,957 | 494,400 | 0.36 s |
| 3c85dc73 | memory | 709948064 | 24 | 155,585 | 445,629 | 0.16 s |
| 3c85dc73 | twelve | 441138680 | 50 | 150,159 | 424,516 | 1.58 s |
| 3aefff92 | all | 795867460 | 37 | 252,828 | 479,173 | 1.16 s |
| 3aefff92 | backup | 293834211 | 27 | 202,130 | 410,082 | 0.34 s |
| 3aefff92 | memory | 1029170189 | 31 | 154,390 | 440,953 | 0.10 s |
| 3aefff92 | twelve | 966775437 | 43 | 164,432 | 450,734 | 0.31 s |

**`growing-front` failed** in its first run, at 3c85dc73 with seed 285480564: [a full front did not part](bugs/full-front-does-not-part.md). That run stopped there, so its record was not checked.
The scenario now complains and goes on. Its later passes do not undo the failure.

**These scenarios held at 3c85dc73:** `auto` 467241607, `backup-turns` 268540466, `carry-on` 50499986, `comeback` 436025277, `counts` 480625390, `damage` 973267277, `disks` 225696412, `dropped-history` 262233733, `frozen` 950499943, `gentle` 498622737, `grey` 46274372, `growing-front threads=64` 488802489, `huge` 655951475, `leaps` 913676032, `loaded` 477886615, `loss` 669101013, `lost-shards` 374434059, `many-resolvers` 999178528, `memory` 1073413988, `overload` 134570711, `priorities` 329841410, `ranges` 547184549, `restore-beside` 983919013, `restore-twice` 919857624, `rot` 566016686, `salvage` 117830127, `short-queues` 990956945, `starved` 872550764, `stop-and-restart` 225687817, `swapped-stores` 353901611, `unmounted` 529509894, `unwritten` 1005306012.

**These held at 3aefff92:** `costly-check` 558481431, `details` 452794640, `growing-front` 79716304, `hot` 47002089, `status-key` 311503306, `stop-and-restart` 846678353, `truth` 267930542, `truth` 340295039. Both runs of `stop-and-restart` began on the real build of 7f152596.

**Not run:** the other scenarios, among them `hostile`, `strangers`, `famine` and `upgrade`, and any later build. No run shows that socket threads were in use, although fronts were busy enough for them, or that clients confirmed their own read versions.
None had an old store on a disk too full to convert it, so none met the wrong answer that 182e5b97 fixed.

**The list of promises** lost and reworded none, and gained G31 to G33, D31 to D33, B19 and R1 to R5. But the guides narrow these:

| id | how |
|---|---|
| F2 | A feed that was neither open nor held cannot resume across a restore of all keys, however recent |
| D6 | A snapshot that is being read takes about 3% beyond `--memory` |
| G6, O1 | Lost packets count only if they cost time |
| G8 | Each node should have a tenth of a core. Both known issues remain |
| G30 | Commits of 4 to 64 kB are limited from a backlog of 500 ms. Before, it was 250 ms with the rate limiter at its floor |

### The changes to fault tests since ee025381

These go up to 392a5aaa, and every verdict is by reading. **No mutant was run,** and most changes to mutants were not read. None was deleted. A † marks a commit whose subject did not say that it changed a fault test.

| commit | what changed | verdict |
|---|---|---|
| 21ded6b4 | A busy node's event loop stalls, where its whole process did | **Weaker:** the simulated watchdog is exempt by construction. 9602570c restores the old fault, which still fails, and its known issue |
| 5ce2d7cc† | The test of single losses on many quiet links went | **Weaker.** 8479b30f restores it |
| f5c368fa† | Tests of the quarantine's memory, of laps across restarts, of claims and of turns went with RocksDB's engine | **Weaker.** a3deb8aa restores all but the turns, which are gone. Its claims are recorded, and not made on a disk |
| 994bea55, 4bc396a6 | The engine's tests moved to the native engine | As strict on rows and damage. **Weaker on memory,** for long keys and for leaves, until a3deb8aa. A fixture now writes most old stores |
| 3fa63101† | The bulk gate's three tests went | **Weaker.** 392a5aaa carries them over, but for commits of 50 kB at a backlog of 600 ms, not 300: see G30 above |
| f73ce7ed | Large clusters configure their counts of roles | Stricter on recoveries. **It missed the hidden crowd,** which 32b6419a restores |
| aa8805a8 | `damage` strikes the checkpoint, where it struck a table | **Weaker:** no block of the index was struck. Its kind `run` now does that. A store that has lost its last record must open only for `salvage`, and the expected failure had asked for more |
| 9e9ef598, a7504c9f, f93f9365 | Expected failures must pass | Stricter: no late seed is allowed, where four or five were. The searches play only 200 and 20 seeds, too few to see the old rate of one late verdict in thousands |
| 2de66641 | One rig for networks | As strict: the same rules, and clients' packets now vanish in the router |
| b6dc46ee | Earlier moments are tried only for the journal | Stricter |
| 37ac492f† | The tests of moving sockets went with the pipes | Carried over to `rpc/tests/socket_threads.rs`, except the last words before a close |
| c1ea0f24† | The controller's tests expect counts by load | They follow the new rule |
| 63e26f5e | The native engine decides what is cold and what survives, in a third of the seeds | Stricter on the engine. Those seeds no longer get the model's random cold reads |
| 46ad2fe4, 54453a6d | Damage is staged without timing, and past the kernel's cache | As strict |
| ee02795c, 7720cd3c, 555b6ee3, 7f9ee354, d5a78e3c, a8e092a2, bb9f9412, ec8c346d | More faults, checks or seeds | Stricter |

This check's own additions to `damage` and `restore-twice`, and `growing-front`, have had no second reader.

## After early reads, socket threads and locked restores

No run lost an acknowledged commit that it had not given up, or gave a client a wrong answer. Each ran once, on 32 cores that it shared with other work.

**As they were, the checkers would have missed two of the new paths.**

- The scenarios' recorder always waited for its read version, and the harness did so except on two contended keys. In these runs, half of their random transactions read first.
  Samples of the proxies' counters showed hundreds or thousands of early reads on each, of which 74 to 91% were proven.
- Socket threads begin when a front is 85% busy, and samples of the ordinary builds showed them idle. So the shape *threads* used a build with one more task, which turns them on for up to 2 s and off for up to 0.3 s, on every node.
  No run checked the rule that turns them on.

`ledgerline-faults` ran with `--rate 1000 --clients 100 --keys 10000 --backup`. Each run ended with three restores, and kept every promise. *Eight* and *zones* are as in the next section.

- *Disks:* `--machines 5 --nodes-per-machine 1 --faults power-cut,power-loss,old-disks,empty-disks,flipped-bits,full-disks,failed-disks,kill,storm`
- *Threads:* `--machines 6 --nodes-per-machine 1 --tls --faults kill,freeze,mid-recovery,partition,one-way-partition,client-partition,quiet-deposal,frozen-proxy,lagging-log,operate,power-cut,large-commits`

| build | shape | seed | seconds | load | faults | commits | gets and scans compared | longest pause where one of 10 s is promised |
|---|---|---|---|---|---|---|---|---|
| e960bbab | eight | 333882925 | 240 | 65 to 83 | 38 | 93,355 | 246,127 | 0.14 s |
| e960bbab | zones | 117395410 | 240 | 52 to 65 | 28 | 143,341 | 396,943 | 0.50 s |
| e960bbab | disks, native engine | 230196138 | 240 | 65 to 83 | 48 | 135,158 | 358,125 | 0.12 s |
| e960bbab | disks, `--memory-mib 32 --keys 200000` | 898873986 | 150 | 16 to 51 | 25 | 110,836 | 301,051 | 0.09 s |
| e960bbab | threads | 717140501 | 240 | 65 to 91 | 45 | 120,275 | 337,385 | 2.11 s |
| a8a41bdb | eight | 205134497 | 120 | 18 to 91 | 21 | 66,691 | 171,491 | 0.10 s |
| a8a41bdb | disks | 607692344 | 120 | 18 to 90 | 23 | 75,023 | 197,166 | 0.09 s |
| a8a41bdb | disks, native engine | 731391243 | 120 | 18 to 91 | 26 | 84,996 | 217,619 | 0.17 s |
| a8a41bdb | threads | 1038864294 | 100 | 28 to 84 | 20 | 60,213 | 168,227 | 0.54 s |

In *zones*, the feed was told that it was too far behind for 24,017 commits. The nodes' logs show that its hold was broken twice, each time by a log whose disk the run had just filled.

**These scenarios held at e960bbab,** at a load of 49 to 101: `backup-turns` 859878436, `calm` 19614239, `carry-on` 405065647, `damage` 1027877183, `damaged-backup` 17544993, `disks` 173484220, `dropped-history` 157967511, `leaps` 1032984974, `loaded` 570649915, `lost-shards` 552927389, `memory` 123249877, `restore-beside` 945558767, `restore-twice` 237436999, `rot` 565298614, `salvage` 707804734, `stop-and-restart` 1068379411, `swapped-stores` 506470850, `unwritten` 352229413.
`calm` ran with `--plant`, and all ten were caught. `stop-and-restart` began on the real build of 7f152596. In four of the six rounds of `restore-twice` the second command was refused, so those compared nothing.

**These held at a8a41bdb:** `calm` 736435370, `dropped-history` 550775874, `lost-shards` 1014704410, `restore-beside` 574782522, `returning-history` 470365027.

**Not run:** the other scenarios, among them those on overload and links. No run aimed at reading a range while it was being restored, or at a clear ahead of a full window. Only the simulator does.

**A reading** of early reads and of `storage/look_ahead.rs` found no stale read and no lost row. An early read at the last version before a lock can succeed where an ordinary one would get 1038.
It then shows only keys that the restore has not touched, as a transaction that began just before the lock does. A reading of the socket threads found [a rare panic](front-threads.md#a-bug-that-a-reader-found), fixed in 8849ca3e.

### The changes to fault tests since 63ebda1c

These go up to a8a41bdb, and every verdict is by reading. **No mutant was run.** At e960bbab all of them applied.

| commit | what changed | verdict |
|---|---|---|
| c01dcb79 | The simulated operator uses `--give-up-parts`, and accepts the refusal of a history without a shard map | As strict on rows. A needless refusal would pass, as any other already did |
| eb844ce7, 0897cca7, 2b1c9fdb | Several backup workers, encryption, and a rival worker for a restore's parts | Stricter. The harness no longer uses the default number of workers, but the scenarios do |
| b57242fb | Stories of restores demand that strangers are refused, where they were noticed afterwards | Stricter on locks, power cuts and outages. **Weaker in one story:** `a_restore_is_resumed_although_a_full_page_cannot_be_read_in_time` slows only the clients' links, and the nodes now do the work. Nothing replaces its slow link |
| ca7f9915, b6d740ff, 5290ab12, 28f934bc, 7554c252 | Mutants followed their lines, and `backup-resumes-unaudited` went | Each still removes a rule that it names. `restore-lets-writes-in` guards the promise of the one that went |
| 590abbf8, 59858fbe, 0114f01b, 0e15e448 | The cache of pages went with its tests. Its mutants aim at the resident index | The same rules. **Weaker in reach:** the simulator ran that cache in its storms, and does not run the index. Only the engine's tests and real processes do |
| 361ffd0f | A known issue's story must pass, and a new one checks the rows on disk | Stricter |
| d3ea6c45 | Random runs make early reads, and writes without conflict ranges | Stricter. It changes the draws, so an old seed may no longer reach what it did |
| acd91b2a | Only one key's reads fail, in the stories of a copy that is ahead | Stricter: they now assert their trigger |
| e35609fc, 2b73d58f | The stress test and the simulator also run the native engine | Stricter, with the same draws |
| 6a2ce739 | Half of the stress test's cold scans bypass the caches | The same checks, on two paths |
| f4a37a2c, 116779f3, 0853894c, d4c606be, 68dad000, f2fdb386 | New arguments and shared setups | As strict |
| 91531f37 | Quillbox's devices sync by `changes_since` | The same checks of rows. It changes what the benchmark asks for |

## After the four rules

No run lost an acknowledged commit that it had not given up, or gave a client a wrong answer. That says less than it may seem to: [the review of the rules](four-rules-review.md) and the simulator's
mistakes found bugs in the same builds that no run here has the trigger for, such as [mounting-hides-logs](bugs/mounting-hides-logs.md). The runs shared 32 cores with other work, so there is none on a quiet machine.

`ledgerline-faults` ran with `--rate 400 --clients 50 --keys 10000 --backup`, in two shapes. Each run ended with three restores, and kept every promise:

- *Eight:* `--machines 8 --pipeline-machines 5 --nodes-per-machine 1 --faults force-recover,readdress,replace,declare-lost,declare-living,rejoin,power-cut,power-loss,old-disks,empty-disks,old-logs,empty-logs,flipped-bits`
- *Zones:* `--machines 6 --nodes-per-machine 2 --zones 3 --tls --held-feed --s3-server moto_server --faults zone-loss,store-outage,storm,renew-certificates,question-status,partition,kill,power-cut,old-disks,empty-disks,full-disks,failed-disks,operate,take-status-at-its-word,flipped-bits`

| build | shape | seed | seconds | load | faults | commits | gets and scans compared | longest pause where one of 10 s is promised |
|---|---|---|---|---|---|---|---|---|
| 1cbdafb0 | eight | 371916841 | 480 | 42 to 114 | 70 | 105,694 | 271,734 | 0.23 s |
| 1cbdafb0 | zones | 109918727 | 480 | 42 to 101 | 47 | 133,342 | 347,174 | 0.88 s |
| d081624a | eight | 378565711 | 150 | 55 to 131 | 27 | 30,403 | 78,865 | 0.14 s |
| d081624a | zones | 538358040 | 150 | 55 to 121 | 16 | 37,174 | 99,745 | 0.41 s |
| f207798d | eight | 66569507 | 100 | 130 to 160 | 14 | 18,327 | 48,257 | 0.17 s |
| f207798d | zones | 103058074 | 100 | 130 to 142 | 8 | 25,906 | 68,685 | 0.36 s |
| 13927821 | eight | 172163706 | 70 | 110 to 118 | 12 | 14,569 | 37,306 | 0.17 s |
| 13927821 | zones | 870712142 | 70 | 110 to 115 | 6 | 21,726 | 56,423 | 0.30 s |

The shorter runs reach only some of the faults listed. In the second run, the feed was told that it was too far behind for 12,134 commits. The checker allows that once a hold is broken, and the run filled all disks, which breaks one. Its record was not kept, so the cause was not confirmed.

**The scenarios at 1cbdafb0** ran once each, with these seeds, at a load of 42 to 121. These held: `application` 484326227, `backup-turns` 236936813, `calm` 474881329, `damage` 1055914621, `details` 31444254, `disks` 115412674, `dropped-history` 119638516, `leaps` 486572542, `lost-shards` 559196204, `moved-disk` 1038304737, `no-quorum` 245771019, `old-logs` 453919302, `restore-beside` 546319883, `restore-twice` 404180895, `returning-history` 29800111, `rot` 671326765, `salvage` 1000598903, `stop-and-restart` 136956994, `swapped-stores` 454002105, `tools` 765514797, `truth` 27793996, `unmounted` 530504066.
`calm` ran with `--plant`, and all ten were caught. `stop-and-restart` began on the real build of 7f152596.

**Three failed P3, by a fault of the checker:** `exclude` 150217851, `exclude-logs` 380604529 and `exclude-backup` 648726729, on five commits in all.
In the three that were traced, a scan's end selector counted onwards, and another transaction wrote between the scan's last row and the key that the selector picks. No answer had changed in any of the five.
Since 3a9b3a0c the client does not conflict on that gap, and FoundationDB's `addConflictRange` for ranges ends at the last row too. The model was corrected in 1d11f8f9. The same three records then passed, and were not made again.

The first run of the new `stop-and-restart`, with seed 196048572, failed O1: `status` was healthy while nothing committed. Its only clients were then those of the old release, which are refused. It now starts the new ones first.

**Later builds** held in all that ran. At 242a3915, at a load of 23 to 61: `application` 200086941, `calm` 480467203, `dropped-history` 805162033, `exclude` 41875183, `lost-shards` 381530404, `returning-history` 816823756, `rot` 149275599, `salvage` 512185294, `stop-and-restart` 24176240, `swapped-stores` 803286900, `unmounted` 29605331. At f207798d, `stop-and-restart` 551403449. At 13927821, `unmounted` 418170141, on whole data folders.
Before the gate, at ff3988a6, `returning-history` 884145968, `swapped-stores` 530822317 had held too.

**Not run:** the other scenarios, among them all those on load and links, and `upgrade` and `two-releases`, which need a second release of protocol 11 or later.

### The changes to fault tests, read a second time

These are the changes from 7f152596 to 13927821 that removed or altered a line of a story, a fault, a scenario, a mutant or a test of failures. A verdict is by reading, unless it says otherwise.

| commit | what changed | verdict |
|---|---|---|
| a411ac11, acabad72 | `10min` for `10m`, and `--yes` for expiries | As strict |
| 21bb4111 | Five mutants of deleted code went, and five followed their lines | As strict: no node of protocol 9 can join, which `upgrades.rs` demands |
| 21bb4111 | `check_earlier` asked only that an old sample decodes | **Weaker:** a decoder that dropped a field passed. Restored in ebffc8e1, where every byte must matter. Seen to fail with such a decoder |
| a1a94990 | The stories of protocol 9 play 11 beside 12. Ten tests went | **Weaker in two places:** nothing else put an old disk into the log of a held commit, or demanded that `status` name exactly the damaged logs. Restored in 513033a6. The rest has its counterparts. Two `batches_that_old_logs` stories no longer assert their precondition, so they may miss their trigger. A third still asserts a trim point of zero |
| 074b0d43 | The planner's model finishes a copy only while it has a source | Stricter. No assertion changed |
| 3fe7461b, fc4bf4d5, 979c9825, 04eb5343, f00ed2b9, bc9237fd | A renamed request, and mutants that follow their lines | As strict |
| 24ace3ba | Exact verdicts on signs of life, `--yes`, and a known issue that now passes | Stricter |
| 8d23b87f | `--assume-gone` overrules a node of another founding | **Weaker:** no test was left in which it must not overrule an answer. Restored in d0c25e49, and moved unchanged in f56bd784 |
| 24eed67a | A stale entry is looked for in the index's rows | As strict |
| 114d662f | Two tests of wrong clocks want a refusal where they wanted an answer | As strict on wrong answers, and the random mixture lost its exemption. `restore --time` now answers for fewer times |
| 3a9b3a0c | A bad cluster file fails the first transaction. The client's model counts a far selector on the page's rows | As strict: both follow FoundationDB |
| 5b4abbf1, 90d64a6c, 477bcca5, 831ea315 | `--yes`, a time with an offset, a shared lock, and more words in a refusal | As strict or stricter |
| 7d01dd60 | A hold must outlast 300 recoveries, where 100 had to break it | Stricter |
| 37be6a22, 17fdeb6b | Logs that move lose the new hints to who they were | As strict: without that, the triggers would have gone |
| 8b0dc289 | Six mutants followed their lines, and two now remove two guards | Three were run, and are caught. **`shards-last-destination-dropped` was weaker:** it was caught only for its second guard, and without its own no test of last copies or of the planner failed. It has its one guard again, and a test that was seen to catch it |
| f01d6d3b, 6cf39e99 | Stories lose a store's header instead of the folder's files. A bare store is refused | As strict. The refusal of a bare store of format 1 no longer names the import |
| 1f6bdb69 | Five tests of the engine's quarantine went with its methods. Mutants were aimed at the header | As strict, by `foreign_stores.rs` and the tests of `Place`, **but for X26:** `identity-copied-label-believed` was aimed at another rule, and the inquiry that it guarded was gone. 6ad61af7 brought that back, with a story. That mutant and `history-store-stays-inherited` were run, and are caught |
| 0f251f83 | The former owner's test has one outcome, where it had three | Stricter |
| 51fa7f7c, 67899c05, 1cbdafb0 | Mutants were aimed at the gate | Each still removes the rule that it names |
| 774a5189 | A story of a known issue restarts the nodes, and allows 10 s for 2 | Right: it had not reached its bug, and 10 s is the promise |
| 369ac7cd, 28310732, 35873c0e | Tests wait for the state that they assume | As strict. Each reaches its trigger more surely |
| fa2312e6, c093c919, 6a8ead85 | Shared setups, and the simulator's way past the test of life | As strict |
| d9c9640a | Nodes with dropped commits are told the plan, since a late one now stays out | As strict, with every check as before. Late nodes have new stories in `supersession.rs` |
| 242a3915 | No store is corrupted on a node that has never joined | As strict: the fault made up a store |
| bcb3ee3a | Seeds draw an operator's mistakes | Stricter: the storm and its audit are as before. `empty-folders` failed on 5 seeds of 300, and was left out until its fix and b0abdc0a |
| 49e4539f, add4a2f9 | Three tests of the engine on ext4 became one of conformance | As strict, with as many cuts and more fills, on a smaller store |
| 73b2f958, 3ef14958 | Folders from before the upgrade get their old label, and a test locks the addresses that it shares | As strict |
| 845383f7 | A coordinator on a destroyed machine is declared lost before a mistake | Right for the mistakes: `readdress` is meant to refuse such a clone. It leaves open why the cluster counted as healed with that coordinator gone, and whether `status` would have said so (O1, O11) |
| f38b509f, 1d11f8f9 | `old-logs` takes `status` at its word, and the model of conflicts above | Made in this check, so another reader judged them: as strict |

## Up to ffcb500

**At 3cd6cf4,** the verdicts combine the scenarios with reviews of the code. `ledgerline-faults` ran once with each of these:

- f1: `--seed 170882683 --backup --tls --rate 600`: 37 kinds of fault on six machines.
- f2: `--seed 739744811 --machines 8 --pipeline-machines 5`, with force-recover, replace, rejoin, declare-lost and power-cut.
- f3: `--seed 920287834 --machines 6 --nodes-per-machine 2 --zones 3 --held-feed --backup --s3-server`, with zone-loss, store-outage, storm and old-logs.

A fourth, `--seed 501892650 --backup --large-clients 1`, exited with 2 because of team-shrinks.

**The latest check is of ffcb500,** and every verdict in the last column is of that commit, unless it is marked or says otherwise. It repeated only a part of the check of de3fcf1, beginning with the runs that could lose data.
No run lost an acknowledged commit that it had not itself destroyed or given up, or gave a client a wrong answer. The two runs that lost data at de3fcf1, r33 and r36, no longer do.
**Four runs by hand failed:** r9 and r36 by known issues, r32 by a needless refusal that is new, and r14 because its script does not expect a refusal that is now intended.
**Two fixes came after ffcb500, and nothing here ran with them.** 6c24424 is for r32. 99bf9c2 is for rows that ffcb500 could lose, as a second reader showed in the simulator: see X31.
A promise that one of the [known issues](../docs/known-issues.md) breaks counts as broken, whatever the runs saw. There are four marks:

- ‡ is a run that was not repeated at ffcb500. What it says is of de3fcf1.
- ° is a run that was not repeated at de3fcf1 either. What it says is of 9d21692.
- † is a bug by which 9d21692 broke the promise, and which has been fixed since. Only r28, r29, r32, r35 and r37 to r40 aimed at any of these.
- § is a bug that was fixed after de3fcf1, in whole or in part. Only r14, r33, r36, r41 to r45, `auto`, `short-queues` and `unwritten` aimed at any of these.

**A fix whose trigger no run had is not checked from outside.** Of those between de3fcf1 and ffcb500, no run of this check aimed at blank-reply-outruns-survey, containers-take-no-turns, expire-after-leap, expire-between-workers, forced-end-has-no-batch, forced-past-lost-chunks, fork-child-aborts,
holed-shard-blocks-repairs, long-queues-delay-heartbeats, oldest-claims-keep-hot-key, operators-copy-discarded, outage-taken-for-wrong-clock, trim-point-set-back or written-off-shard-cleared-twice.
Nor did any aim at the further fixes of destination-erases-last-copy, hot-keys-at-two-resolvers, large-commits-outrun-storage, lossy-verdict-is-late, payloads-pass-budget or wide-conflicts-starve-writers, or at the takeover from an old controller.

The runs shared 32 cores with other tests, at a load average of 18 to 156. So there is no run on a quiet machine.
`ledgerline-faults` ran once with each of these, and with `--rate 400 --clients 50 --keys 10000 --backup`. All ran to their end and kept every promise. So had the same seven at de3fcf1, with other seeds:

- f41: `--seed 933990579 --machines 6 --nodes-per-machine 2 --zones 3 --held-feed --s3-server`, with zone-loss, store-outage, storm, partitions, question-status and others.
- f42: `--seed 605484233 --machines 8 --pipeline-machines 5 --tls --large-clients 1`, with force-recover, readdress, rejoin, replace, declare-lost, renew-certificates and others.
- f43: `--seed 369376563 --machines 6 --nodes-per-machine 1 --held-feed`, with power cuts, flipped bits, old and empty logs, and every kind of bad disk.
- f44: `--seed 736587105 --machines 5 --nodes-per-machine 1 --tls --held-feed --binary OLD --upgrade-to NEW --seconds 300`, from the real build of 3cd6cf4, with upgrade, kill, power-cut, old-logs and flipped-bits.
- f45: `--seed 872176544 --machines 5 --tls --faults flood`.
- f46: `--seed 850259612 --machines 8 --nodes-per-machine 1 --zones 3 --tls --held-feed --large-clients 1 --seconds 600`, with 25 kinds of fault.
- f47: `--seed 879384474 --machines 8 --nodes-per-machine 1 --pipeline-machines 5 --held-feed --seconds 240`, with force-recover, old and empty logs, power cuts, bad disks and others.

Of the 62 scenarios, 41 ran, once each, with their defaults and fresh seeds:
`application`, `auto`, `backup-turns`, `broken-hold`, `calm`, `carry-on`, `copy-rate`, `counts`, `damage`, `damaged-backup`, `details`, `disks`, `dropped-history`, `exclude`, `exclude-backup`, `exclude-logs`,
`gentle`, `held-restart`, `hot`, `leaps`, `loaded`, `loss`, `lost-shards`, `moved-disk`, `no-plain-text`, `no-quorum`, `old-logs`, `ready`, `restore-beside`, `restore-twice`,
`rot`, `short-queues`, `status-key`, `tools`, `truth`, `tuples`, `turn-wait`, `turns`, `unwritten`, `upgrade`, `word`.
`unwritten` also ran with `restart=True`. `calm --plant` caught what it had planted. Every replay was exact.
**`short-queues` failed,** with seed 368858830 at a load of 96 to 105: a commit of nearly 10 MB was too old eleven times, and timed out. That is largest-commit-has-no-margin. There was no recovery.

**At de3fcf1,** all 60 scenarios of that time ran, `famine` on three cores. Every replay was exact, and **these five failed on progress or speed.** At ffcb500, `auto`, which has been fixed, and `hot` held. The other three were not repeated.
Two of them ran a second time then, to see what the load had to do with it. The first result stands.

| scenario | seed | load | what was seen, and why |
|---|---|---|---|
| `hostile` | 77990161 | 46 to 62 | Beside 12 of its 32 attacks, the hot key kept under 70%: 22% beside `many-wide-conflicts`, 32% beside `few-adds`, and otherwise 45 to 67%. Beside the first, the other keys kept only 55%. There was no recovery. At 757c67b, mostly at a lower load, only `few-adds` failed, which is small-commits-slow-hot-key |
| `huge` | 777975422 | 70 to 115 | Commits of very many ranges got sound nodes taken for failed three times, and two more recoveries moved the roles back. No gap was over 2.8 s. At a load of 22 to 39, seed 1006009504 held |
| `hot` | 661279752 | 89 to 95 | Of 12,000 a second, 10,600 were done with 3% on a counter, and 7,900 with 3% on a page. That looks like busy-queues-slow-hot-key. At a load of 36 to 50, seed 273642490 held |
| `auto` | 971182135 | 15 to 52 | It kept two proxies after `--proxies auto`, and expects one. So did 757c67b and 9d21692. The last two join only if their nodes are busy for under 30% of the time together, and in a like cluster they were for 36 to 47% |
| `famine` | 254353784 | 55 to 57 | No commit for 35 s. That is every-node-starved |

These ran by hand, on the scenarios' rig, and aim at the triggers of fixes. Reads and syncs were failed with `EIO` by a filter on the node's system calls. Where an older commit is named, the same script once ran on it.
Those without a mark ran at ffcb500, and held unless they say otherwise. The figures of r9, r14, r32, r33, r36 and r41 to r45 are of that commit, and the others' from earlier ones. Of r22, only the case with little room was repeated:

| run | what was done, and seen | the fix of |
|---|---|---|
| r1‡ | Bits of held batches flipped on two running logs. Once `status` said two, the other two logs were destroyed, and the feed was whole | unread-log-damage |
| r2‡ | Under a hold, all four logs were destroyed, two at a time as `status` allowed. The feed was whole | held-logs-not-copied |
| r3‡ | Positions of another cluster and of a clone were refused, although the logs covered their numbers | feed-position-reached-again |
| r4‡ | One or two of five coordinators came back from power cuts on other ports. Commits resumed by themselves | moved-coordinator-waits |
| r5 | Folders of an earlier founding, with damaged identities, were refused, with and without their label | leftover-files |
| r6 | `force-recover` dropped a leap that a store had. That store was stopped, and came back during a later recovery | dropped-leap-blocks-recovery |
| r7 | Before `finalize`, an idle node died. It stayed listed through a restart of the controller and a power cut | status-at-version-9, in part |
| r8‡ | A `MANIFEST` of 3cd6cf4 was cut short. The store was set aside, and no table was deleted | old-manifest-cut-short |
| r9 | **Failed,** as at de3fcf1. On links of 100 Mbit/s, at a load of 50 to 65, one of the first commits of 9.9 MB was too old eleven times, and timed out after 60 s. There was no recovery. That is largest-commit-has-no-margin. At a load of 35 to 47, 757c67b served five, but took a node for lossy, which cost two recoveries. 9d21692 did both, and ce14c02 neither | large-commit-narrow-network |
| r10‡ | With a grown failure timeout, a frozen machine counted for 1.2 s | dead-machine-counted |
| r13 | In five power cuts, every log that had the last commits was erased or could not read them. The cluster waited, `status` named a disk, and nothing was lost. With only two such logs it went on. **2b590f4 lost the commit** | unread-tail-dropped |
| r14 | **Failed as written.** Three logs were erased, and the fourth ran the real 3cd6cf4 and could not read the last commits. `force-recover` now refuses, and names the node to upgrade. The script never ran it again, so the cluster stayed unavailable. A second script upgraded that node and did: the recovery waited for its disk, and lost nothing once that worked. **2b590f4 lost the commits** | old-log-believed, old-nodes-counted |
| r15 | A row's only copy was in a fresh store, whose reads failed for a while. It was served again when they worked. **2b590f4 moved it to `quarantine-2`,** and did not serve it | last-copy-in-second-quarantine |
| r16‡ | Of three coordinators, one was declared lost and came back empty, and another was down. `status` named that one. **2b590f4 did not** | lost-coordinator-hides-advice |
| r17° | A restore of 5 MB was resumed over a link of 1 Mbit/s. It ended after 182 s, and was exact, but the link carried 23 MB. **2b590f4 got nowhere in 500 s** | slow-pages-retried, but for snapshots |
| r18° | Every node was a proxy, commits of 450 kB were sent, and the controller's links carried 30 kB a second. In four rounds, no pause was over 2 s, though one had 14 recoveries. 2b590f4 passed too, so this missed the trigger | trickling-controller, not shown |
| r19° | Every node was a resolver, and one could not be dialled. No pause was over a second. 2b590f4 passed too | blamed-machine-keeps-role, not shown |
| r20 | Both identity files of all three storage machines were unreadable, overwritten, removed or emptied, and all rows were kept. **With them unreadable, ce14c02 erased the stores** | unread-identity-erases-store |
| r21 | In two power cuts, two logs got old disks, and a third's old disk went to another node on the machine of the fourth, which was late. The cluster waited for that. **ce14c02 lost the commits** | moved-log-displaces-teammate |
| r22 | All three replicas had only quarantined stores, four each or one with little room, and fresh ones that could not sync. None was discarded until they could. **With little room, ce14c02 discarded all within a second, and never served again** | discard-on-word-of-memory |
| r23 | A last copy was in a quarantined store that failed a write, and could not open again. `force-recover --yes` refused, and the rows came back. **ce14c02 wrote them off** | reopened-quarantine-denied |
| r24 | A store with a dropped leap started five times after `force-recover`, and was asked for a copy without pause. It gave none of the dropped row. **ce14c02 did each time.** A first script did not name its founding, which copiers do, and was given the row before the node had joined the new one | copy-of-dropped-history |
| r25 | All three replicas were rebuilding, and each of three rows was intact in one fresh store only. All were served, with a later append. **ce14c02 did not serve them in 60 s** | second-stores-not-repaired |
| r26 | In two power cuts, a log's disk went to a new machine and another's was erased. Commits resumed in 1.4 s. **ce14c02 waited for the old machine** | moved-log-beside-blank-one |
| r27‡ | Sixty unfinished frames of 15 MiB, with a payload's tag, took a node of 256 MiB to 120. At a load of 70, there were three recoveries meanwhile. **ce14c02 took 598 MiB** | false-payloads-memory |
| r28‡ | Of one of two teams, two logs were erased, one was old, and one could not read its last blocks. A log of the other stayed up. In nine rounds nothing was lost. In two the recovery went on, and no key could be read. `status` then said "UNAVAILABLE", and named that disk among four. **9d21692 said "Available".** ce14c02 lost nothing either, so this misses the trigger of the second fix | available-while-storage-waits. Not shown: unread-segment-reused |
| r29‡ | A coordinator with no role in the pipeline got SIGTERM, 30 times. `status` was asked from 0.02 s later, and counted it in none of the 26 answers that came before it had exited. **9d21692 counted it for 0.09 s** | stopping-node-counted |
| r30‡ | Two logs with held commits of 9.5 MB were destroyed, on links of 12 Mbit/s. The copies took 19 s, and no recovery. Then the other two were destroyed, and the feed was whole | log-copies-narrow-link |
| r31° | The proxy could send only 24 Mbit/s, and a commit of 9.9 MB was served in 4 s. But it lost its role for lost packets, so this missed the trigger | large-commit-slow-proxy, not shown |
| r32 | **Failed,** though it held at de3fcf1. The last copy of some shards lost its identity files four times. It was given the label of a running node, and refused to start, or of one that was down. Either way it wrote the other node's id into `storage/owner-…`. **With its own identity files put back, it then refused its own store,** so those rows were not served. Nothing was erased: in two further scripts all 1,500 rows were exact once that file was removed, as the error advises, or if only the label was put right. Then its store lacked `CURRENT`, with its label and in a bare folder, and the rows were kept. **9d21692 lost them all four times** | copied-label-erases-store, unopened-store-gets-new-id, guessed-id-erases-store |
| r33 | `force-recover` ended just before a batch of 500 appends, of which all three replicas had written slices. No dropped value was served, through two power cuts, and the older rows were kept in quarantine, where **757c67b erased 316.** Three times the command then gave up nothing, and named one of the three nodes that had parts. All 217 sampled rows that were served stayed so, where **de3fcf1 erased 82 and 93.** The other 374 were not served, and the cluster stayed unavailable. The script does not stop the nodes as advised, so it reached neither a write-off nor the last audit | dropped-slices-erase-older-rows, write-off-misses-middle |
| r34 | The same, but one replica was down for that batch. The other two were rebuilt, and all 1,041 rows were exact | dropped-slices-erase-older-rows |
| r35 | Three times, `force-recover` dropped the seconds in which two new nodes were copying shards. Every row was that of one prefix of the history, and `check` passed. **9d21692 served a dropped commit, and its replicas differed** | copied-range-outlives-dropped-history |
| r36 | **Failed.** A store of another cluster was all that a new node had in its folder. Whole, it was refused. Without its file `CURRENT` it was kept in `storage/unknown-1`, **but the node joined,** which is bare-store-is-not-refused. **de3fcf1 deleted it** | guessed-id-erases-store |
| r37 | Two owners were lost, and the third when only one destination had its copy. That one was then off for 40 s, and served all its rows afterwards. **9d21692 erased them.** A first script was too slow for the trigger | destination-erases-last-copy |
| r38‡ | After 140,000 batches on nodes of 128 MiB, a hold stood through three power cuts. **9d21692 broke it in the first.** A first script made too few batches | power-cut-breaks-holds |
| r39 | A backup's folder was unmounted for 0.15 s, 80 times. The backup was sound, and restored exactly. **9d21692 lost files** | unmounted-folder-takes-files |
| r40 | A program forked before it opened a database, after that, and after it had used it. Each process committed, or got error 2000, as the page says | fork-shares-event-loop |
| r41 | A node kept its identity, and was given the folder `storage` of another cluster, and then of a teammate. It refused both, and left their rows. **de3fcf1 panicked on the first, and ran on the second** | foreign-store-served |
| r42 | An owner was replaced, the three that then had a shard were destroyed, and the first returned at once. After `force-recover --yes`, all 11 sampled rows of that team were served. **de3fcf1 lost them** | write-off-clears-kept-copy, unassigned-last-copy-erased |
| r43 | The same, 50 s later, when the logs no longer reached back. The node kept all 12 rows in its quarantine, and logged that. `force-recover --yes` listed the shards as lost, and started them empty, as the guide says. **de3fcf1 erased the rows before the command** | unassigned-last-copy-erased |
| r44 | A program with `AUTOMATIC_IDEMPOTENCY` was frozen for 75 s with additions in flight, and its proxy was killed. All 64 threads got 1022, and the counter was 61 above what had been acknowledged. **de3fcf1 applied six twice, with no error.** A first script missed the trigger there | idempotency-ignored |
| r45 | A frozen machine's queue of connections was full. `declare-lost` refused it, and took it once it was off. **de3fcf1 took it frozen.** No firewall was tried | declare-lost-frozen |

*Reproducers* are scripts that first showed a bug on real processes. They are not in this tree, and last ran at 39c3c95.

**The slow return of p99** in [the timed runs](four-rules-cost.md), 3.25 and 3.5 s after a sequencer was killed, breaks no promise on this list. That figure is the end of the *last* quarter second with a p99 of over 25 ms, and the benchmark starts the node again after 3 s.
So by reading, those two runs had a slow quarter second when the node came back, and need not have been slow in between. Why that quarter second was slow is not known. Nine runs at de3fcf1, with the node away for 3 or 6 s, could not show it, since on these cores the p99 was 54 ms to 2.4 s with no fault at all. Each had one recovery, a gap in commits of at most 0.2 s, and no error.

**Earlier checks,** of 7920f18, 2b590f4, ce14c02, dcbc1ea, 9d21692, 757c67b and de3fcf1, are in this page's history. Some of their results still matter:

- At 9d21692, on overbooked cores, a hot key kept under 70% beside one attack of `strangers`, and a node fell silent during the largest commits of `costly-check` and `many-resolvers`. At de3fcf1 all three held, at loads of 54 to 77.
- `hostile connections=200` found wide-conflicts-starve-writers at 2b590f4, and has not been part of a check since. Nor has `hot rate=60000`, by which a hot key is hardly served under overload: see busy-queues-slow-hot-key.

## An independent record at 583ec2c8

44 runs on real processes had 1,198,941 attempts and 1,478 faults and events: kills, pauses, cuts, power cuts, wiped disks, wrong clocks, `readdress` and `force-recover`. Its checker caught all 13 planted violations.
Twelve runs raised flags. Eight were the harness's or documented, and four are among [the leads](leads.md#from-the-tests-at-583ec2c8-and-f4b64f14). None was a loss or a wrong answer. Delayed networks, a witness and large stores were not tried.

| ids | verdict | evidence |
|---|---|---|
| Z1 | **broken** | [zone-margin-counts-substitute](bugs/zone-margin-counts-substitute.md) |
| G12 | **broken** | [flapping-node-blocks-new-coordinators](bugs/flapping-node-blocks-new-coordinators.md) |
| P1 W3 P4 S2 | held | 673,639 confirmed commits kept; 103,073 refused, 5,611 unknown. S2 with up to 3,000 in flight |
| P2 P5 T25 W1 W2 P6 | held | 785,274 reads, 77,529 at old versions, 1.6 million checks of real-time order |
| P3 T3 T21 | held | 382,301 commits with reads. Only missed conflicts are checked |
| P7 | held | Wrong clocks, pauses, `--failure-timeout 60ms` |
| T1 T24 C9 | held | 722,164 transactions landed once |
| T2 T4 T5 T6 T7 T8 T9 T11 T12 | held | 110,739 selectors, 454,828 atomic operations, 22,888 watches, 1,158 large commits |
| G1 G2 G14 O5 | held | Gaps of at most 10 s, except in faults of over two machines, full disks and restores' locks |
| O2 X1 | held in part | 222 losses at the stated margin. Few were exclusions |
| O1 O6 D6 | held | 910 answers of `status`, 154 checks, 2,007 peaks of memory |
| G4 G5 G13 X7 X9 X16 D1 D3 D4 D28 E4 H3 | held in part | Only that nothing is lost or wrong, and that three copies return |
| X6 X8 X17 X24 | held in part | 8 forced recoveries with no loss, and 9 tries with three logs wiped. Dropped commits stayed dropped |
| F1 F2 F4 F5 F7 F8 | held in part | 608,828 versions; no used version lay in a power cut's gap |
| R1 R2 R5 R6 R7 | held in part | 6,693 reads, 73 exports. A read that only timed out passes |
| B1 B2 B3 B4 B7 B10 B19 B22 B23 | held in part | 83 restores elsewhere, 272 into the live cluster. No damage was planted |
| Y1 Y2 Y3 Y4 Y7 Y8 Y9 | held in part | 18 switchovers, 2 failovers, no witness |
| W5 U1 U2 U3 | held in part | Two rolling upgrades from 252a0406, with an old client |
| N1 N2 N3 L1 L2 | held | 3,597 attempts beyond a tenant's rights; 55 audits of `bench` |
| all others | not checked | |
