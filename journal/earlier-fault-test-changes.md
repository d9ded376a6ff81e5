# Changes to fault tests, from eca5f8b1 to 6002e73c

**As it stands:** those that are marked weaker up to 39cbf9ce have been restored, two of them as known failures. Three later ones stay weaker. [The status](status.md) has the later changes.

A second reader read all of these, and ran none. † marks a change that was not in a commit of its own. The three restorations and the story of restarts with whole disks came after that reading.

| commit | change | verdict |
|---|---|---|
| def6faff † | The engine's crash test of deltas demands over 300 writes that flush a delta, in place of 400, and its message does not say so. | Was weaker. fa525963 has restored 400, with more seeds |
| b75a7664 † | The mutant `dismissed-proxy-awaited` is deleted because no story catches it, while its rule stays in the client. | **Weaker.** Nothing demands that a client stop waiting for a dismissed proxy. Restore it, with a story whose client still reaches a proxy that the cluster cannot |
| a4031fa3 | The simulator and both harnesses run `confirm-start` when the status asks and three machines have stopped, within the same time limits. | **Weaker:** they help even if every disk is whole. One new story demands that such restarts need no word. They should help only after a disk was emptied or damaged |
| 4ef66997 † | The reader beside a frozen proxy meets 1,000 candidates 150 ms old, in place of 64 that are 25 ms old. | Was weaker in part. 457fc372 plays both cases |
| 0a82c24e † | One model of the pipeline replaces those of fences and of moving ranges. | **Weaker in part:** no model has the look that follows a fence. 6c7db7ec has restored the two moves of ranges |
| a4031fa3, 29c659cb | Two known failures must now pass: retired coordinators do not serve, and a blank witness confirms no replaced primary. | Stricter |
| 68e43e97 | A moved file's second link need not keep its old bytes, but its old name must be able to return and be removed without harm. | Removed with its mechanism, the copy before reuse. The rest is as strict |
| d7600049 | A large cluster must have its roles before a sudden load, keep them, and commit within half a second, on the same machines and load. | Stricter. Growth in a surge is removed with its mechanism |
| 89e7e45b | Two queries beside an older release's record must give exact answers in place of failing, and a story of mixed releases is added. | Stricter. On real processes the mixed story replaces the plain one, so a builder there may end with `IndexNotBuilt` |
| 9eafea1a | A second save or a load after a save must succeed with the right record and entries, in place of failing. | As strict |
| 25f6ea34 | The story of two largest commits delays the logs' word at the proxies, which now receive it, with the same sizes and assertions. | As strict |
| c56eecfe, 0f3be635, da9ef23d † | The tests and five mutants of nodes, clients and layers of protocol 11 are deleted. | Removed with their mechanism |
| 3614738b | A stop and restart from the last release under load replaces the rolling upgrade from it, and the rolling upgrade to the next release stays. | Only adds |
| 736d1930 †, 3a1de68c † | Unit tests of the sequencer's wait for logs, of stamped keys and of surges are deleted or rewritten. | Removed with their mechanism. Their mutants stay |
| 167f4636 | Three stories forge an earlier release's rows in their new place. | As strict |
| 9c728f56 | A story of leaps is renamed. | As strict |
| a0c753c6 | The engine's twin checks 108 bytes of metadata in place of 8. | Stricter |
| cc64f719 † | Quillbox's audit must notice a lost row "since", and a save has fewer mutations. | Stricter |
| 1533b076, 34901819 | The same seeds are played on more cores, and fresh seeds stay at 100 for each core. | As strict |
| c75b404b †, f3309743 †, 6bef6810 † | Stories and the engine's tests move to other crates with the same bodies, limits and seeds. | As strict |
| 5dd9986d †, 9db8facc †, 63ba2fa0 †, 7ccfb0c9 † | The new runner runs every test binary of the workspace and the doctests, and a job that never starts fails the run. | As strict in tests and limits. Real-process tests now have cores of their own, so they meet less stray load |
| 5dd9986d †, dcfbd340 † | A mutant that runs out of time fails in place of being skipped, and mutants also meet contended seeds. | Stricter |
| adb8203b †, def6faff †, 8f9e7eec † | The tests of deltas and of layouts follow the new flushes, merges and metadata, with the same checks of rows. | As strict, but for the first row |
| cc91dfa1 †, 759db880 † | Two cases of the new model are reshaped, and the versionstamp's has a third payload and a second check in place of one fault. | As strict for the flaws that they must catch |
| 35d9c65c †, 9ba0ad04 †, dc4160fd †, 2017af21 †, and mutants brought up to date † | The simulator keeps its memory, names a hung seed, and follows changed types and code. | As strict |
| 53d09370, 10db4866, 91c85f33, 36f3fe74, 06903d77 | A sparse load, the last release's folders, contended seeds, stalls on real processes and a story of another boot are added. | Only adds |
| 3603b530, 21183e1a, 36e163e5, 17cac287, 39e4d337, 3db35d4a, 93e365a0, e0fb036f, 87edd436, a7da129c, 8a8ddde9, c8a99639, 0953ab94, f71eb8cf, 2740a5b8, ba5e6eee, b89401cd, 6aa1841e, 58224fc5 and others, all † | New stories, tests and mutants come with their features and fixes. | Only adds |

## After 05a162ac

A second reader read the changes after 05a162ac, up to 99c93a7e, and ran none. † marks a change that was not in a commit of its own.

| commit | change | verdict |
|---|---|---|
| 90b48a47 | In a crowd of 100 on one core, only the controller's event loop stalls for 600 ms of every 650, in place of its whole process. Its beats now go on. | **Weaker.** Nothing demands that a crowd keep a controller whose whole process waits for a core. d57cb348 then removed the core wait that met this, while promise S7 still cites the story. Play the pause again beside the stall, as a known failure until it passes, and narrow S7 meanwhile |
| 2d638c0f † | The full check of the order team's model leaves restarts and two bad disks out of two cases, which were never seen to end. | **Weaker** in the full check only. Neither a payload ordered in parts, nor both teams going their own ways, meets a restart or a bad disk. Restore both in a size that ends, or on random histories |
| be913954 | The mutants `run-revived-assigns` and `run-revived-ends-snapshots` also remove the proxy's new check of the run. | **Weaker in part.** Storage's two waits for its own controller stay in the code, but either could go unnoticed. Restore the single mutants, with a test in which the proxy's check does not help, or remove the waits |
| 2253598f † | `failures_survivable` now counts snapshots, and the harness on real processes still goes by it. Only the simulator kept the old number. | **Weaker in part,** with `--snapshots`, which the suite's short run uses. The next fault waits until no snapshot lacks a copy, and from six machines `take-status-at-its-word` may destroy fewer. Have the harness go by the margin without snapshots. The one story that changed is stricter |
| dc37d837 † | The planner's unit test of a hot range makes every server 90% busy, and bounds reads only from above. | **Weaker, by design,** and its message does not say so. No server need get 80% of the mean reads, and servers with time to spare need not share them. `assert_even` on the reads would restore the first. The two tests that moved with it keep their assertions |
| d57fffa5 | The simulator and both harnesses confirm a start only after a disk has lost something. | Stricter, and restores a4031fa3. In the simulator a disk that was once damaged stays an excuse for the whole run, if status names it |
| 5d091548, d19cd20e | A client must stop waiting for a dismissed proxy, whose mutant is back, and a model has the look that follows a fence. | Only adds. They restore b75a7664 and 0a82c24e |
| 592a4334 | A forced recovery that was refused no longer counts as a mistake that was made. | Stricter |
| b99f2e67 | One watch that is awaited replaces 300 that were never placed, and the lone holder of the map must read its disk. | Stricter, with the same time limits |
| b57d1612 †, b78363b6 † | The planner must let no copy wait in an empty cluster, and must copy nothing, in place of under 1 MB, for a load that keeps jumping. | Stricter |
| d700ec7c | The sequencer is paused for a third of a second, so that the two largest commits reach it together. | As strict, with the same sizes and assertions. Its failure timeout is five seconds, so the pause excuses nothing |
| 1ef61685 | The story of payloads that are written once counts all of a log's segments, in place of the last. | As strict in load and bounds, and a second write can no longer hide in an earlier segment |
| 8f0679e0 | A commit follows the old transaction's read, so that it needs the past map. | As strict. It must still be refused within 100 ms, with no recovery |
| 23761d27 | The simulator goes by the margin without snapshots. | As strict: that is the number it had. So no seed takes the new one at its word, and one assertion of a story checks it |
| 2ceea792 | Two in three drawn scenarios have an order team if they have the nodes. Ordered seeds are added, and seven mutants follow moved code. | As strict in checks and counts of seeds. Fixed seeds of drawn scenarios get other schedules, but the scenarios of seeds kept for past bugs are as before |
| 1e56d2ff | A quarter of the harness's seeds that name no shape have 20 machines and an order team, and two faults are added. | As strict for other shapes. With an order team, the log that lags may hold a role that commits need. No run of the harness in the suite has that shape |
| 0c653f70 | All of the snooper's scans and half of the early readers' transactions prefetch, and the model judges those rows. | Only adds |
| d57cb348 † | Two unit tests of the core wait are deleted. No older story changes. | Removed with their mechanism, but see the first row |
| 190383db †, 07efc141 †, 2c66295e †, 81f2fdcd †, 89a588aa | Stories, models, the simulator and tests of costly requests follow new fields and types. Two mutants follow moved code. | As strict |
| e479199e † | The audit of a record store counts purged revisions, and skips the row "since" once all records are purged. | As strict for a store that was never purged |
| deada249 †, 9bad2fd6 † | The test of an unwritable folder shares its way to act as another user, and that of mirrored signatures follows the new curve. | As strict |
| 1b6ccb46, acc45d16 | A mutant is made to compile, and the harness accepts a relative folder. | As strict |
| dad23521, bd9a2c48, a573a436, 3035227b, 8bebd583, 5dc046eb, 2c2dd3c8 | A run with TLS and a backup, purges beside killed nodes, a story of an absent last log, the order team's model and mutants are added. | Only adds |
| cdca10d9, 2c66295e, 61820038, dd0b29cf, deada249, dc37d837, 81f2fdcd, e479199e, 07efc141, d4a7a16f, e9d005c3, d57cb348, c0102900, 99c93a7e and others, all † | New stories, tests and mutants come with their features and fixes. | Only adds |

After that reading, a unit test of the harness gained a field in its input, and the next release's patch followed a comment.

## After 39cbf9ce

A second reader read the changes after 39cbf9ce, up to 208e7036, and ran none. † marks a change that was not in a commit of its own.
**0c992b3e has since restored three rows,** with no second reading: the flood's p99 (with cede0ed9, as a plain demand), the shares of refusals, and the bound on early reads. The other three in bold stay weaker.

| commit | change | verdict |
|---|---|---|
| 195628d9 † | Thirteen unit tests go with the old rate limiters, and sixteen come with the new rule. After a stall, the limit may stay for three seconds. Before, the full rate had to be back in the second second. The bound of 1.5 s on an overload's first backlog is gone. The short queue may be 60 ms of latency, for 30 ms of backlog. | **Weaker in part.** Restore those three bounds, as known failures if need be. Four tests have no successor in the unit tests: large clears pass a backlog on a full disk, a flow that fills the queue leaves others room, batch work gets under 1% beside an overload, and a load that ends abruptly does not slow the next. Write them for the new rule. The megabyte a second went with its mechanism, and G27 and G30 were reworded. `large_loads` is unchanged |
| 978ecb93 | The flood of long conflict ranges was a known failure that demanded the quiet tenant's p99. It now passes without that demand. | **Weaker in part.** Its 95% of commits is now checked, but nothing bounds its p99. Demand that again, as a known failure over several seeds, like the bulky flood's |
| 978ecb93 | The story of a monitor demanded that dear commits be paced beside a client that only reads. It now demands that they be quick. | **Weaker, by design.** The old demand pinned a known issue, and A8 now says "while others commit". The story of the pace has a client that commits, and is unchanged. Add one in which readers keep their latency beside such a flood |
| 95c43dfd † | The client sends a commit that gave way up to six more times, over 34 ms. The two stories of the share of refused writes are unchanged, and count only the errors that the caller sees. | **Weaker in effect.** The last 34 ms of each spell of refusals no longer count, and shorter spells not at all. That can be 28 in a thousand or more, against bounds of 166 and 500. `pacing.md` still promises those shares for giving way. Count `Abort::Reserved` on hand-made commits, or use commits of over 32 kB, which are sent once |
| 95c43dfd † | The unit test of penalties no longer adds up a connection's slow turns on different keys. That of a wide line moves the holder's keys to the line's start. That of seniority drops a claim that waits behind an older one's second key. | **Weaker in part.** The first and the last follow the new design, and a test of a crowd is added. But that of a wide line no longer shows that a key below the holder's own is free. Restore that case |
| a90fe713 † | The credit for early reads doubles, and the unit test allows 4,000 unproven ones in 100,000, for 3,000. | **Weaker, by design,** and its message does not mention the test. The count goes from about 2,550 to 3,550, so the slack is the same. The other three bounds stay. Only the old credit restores 3,000. Bound the reads beyond the credit at 2,000, apart from the credit itself |
| 978ecb93 | Seven floods check the quiet tenant's p99, for one. A flood must get over 100 transactions through, for 40. A hot key beside a lasting flood is no longer a known failure. Stories of surges are added. | Stricter. The known failure of bulky commits now needs one bad seed in eight. The surges demand 90% as a mean of three seeds, of a top rate that is well under what their nodes can do |
| 31dec47d | The whole process of a crowd's controller is paused again, beside the stall, with the same times. S7 promises less. | Restores 90b48a47, as a known failure. The system is not fixed |
| 7a2b76d5 | Every server must again get within a fifth of the mean reads of a hot range. | Restores the first half of dc37d837, as a known failure: the idlest gets 59%. Servers with time to spare still need not share them |
| 2a2b4425 | Both large cases of the order team's model meet restarts and two bad disks again, in the suite too. A planted flaw must be found in the same way. | Restores 2d638c0f, on random histories from one fixed seed. That is a sample, and not every history |
| cb9c6217, 0c73bf7c | Storage's two waits have their single mutants again, with a story in which the proxy's check does not help. The harness goes by the margin without snapshots. | Stricter. They restore be913954 and 2253598f |
| 2266008f | The story of an upgraded folder now starts its node, so that its last check can fail. Three stories and a unit test are added. | Stricter |
| 884fc822 † | The collector must free two thirds early, for a tenth. | Stricter |
| 6f2a047e † | The check of Quillbox's shape takes 50,000 transactions, for 10,000. A save may have 12.75 to 13.75 mutations, for 13 to 14. | As strict in width, and it has no faults. The old lower bound was too near the mean of 13.25 for so few saves. A mean just under 13 now passes, and one just under 14 fails |
| 15b304f6, 918c2629 | A quarter to a half of drawn scenarios get one more worker in each client, which makes bounded adds. The checker and the pipeline's model judge those. | As strict in older checks and counts of seeds. Those seeds get other schedules, but the scenarios of seeds kept for past bugs are as before. Only the new worker may meet a passed bound |
| f8c52001 | In the new outside check of bounded adds, 4% of transactions read and write one key, where they only read. Its record is written first. | As strict, with the same checks |
| cf812baf, 518c3de1, c313e6de, 0f20dfc1, e333d7f0, 7d3d3376, 86aad69c, 21adb563, 369f744e, 53199f49, 2246d342, 3dad9fe2, 2d6a3a98, cf6915b3, f0d8ce9c, 002cd9df, c1c6fec5, 3b655f26, 3b1c1111, and with † e1a06088, 834b9861, e1be18cb, 2c4d4cc1, bc74217f, 87e69391, c41d47cf, 7f6f6d23, 208e7036 and others | New stories, models, tests and mutants are added. Older ones follow new fields and moved code. | Only adds, or as strict |
