# Status

**As it stands:** the four rules against lost data are in, with their review. Four narrow gaps in them are open. No speed work has begun, and two things are slower than at 7f152596.

## Worst first

1. **Three gaps can still cost data, and none has a proof that it cannot be closed.** All are known from reading, and no run has shown one. They have no test that is expected to fail.

   | gap | what it takes | where |
   |---|---|---|
   | A log's last batches are dropped, and not kept with the superseded history | A late node that joins while a forced recovery is undecided, which then ends without it | [late-node-drops-its-commits](bugs/late-node-drops-its-commits.md) |
   | A node on an empty folder counts as proven, and may be a team's third such log | Three coordinators or fewer, and then a controller that knows no owners | [mounting-hides-logs](bugs/mounting-hides-logs.md) |
   | A foreign store without a header is adopted | An upgrade on a disk with no room for headers, lost identity files, and that store | [upgraded-twice](bugs/upgraded-twice.md) |

2. **Two fixes are exact only for programs that change.** An index without a declared version, in a large store, can answer short before `reindex` begins ([half-built-index-answers](bugs/half-built-index-answers.md)).
   `changes` misses a restore between two pages of a sync, and `changes_since` does not ([restore-rewinds-change-log](bugs/restore-rewinds-change-log.md)). Each file argues that no more is possible. Quillbox still calls `changes`.
3. **The main job has not moved.** The review and the simulator kept finding ways to lose data or answer wrongly, and those come first. The fixes [cost](four-rules-cost.md) 8% of a load in key order and 3 to 8% more client CPU.
   In memory the top rate is 28,300 to 34,000 saves a second, against 32,700 to 34,900. Real conditions were not measured again.
4. **The code has grown.** One function now decides erasing, where eleven did, in 117 lines for 430. With what gathers its evidence it is [606](erasing.md). [A store's identity](store-identity.md) went from 540 lines to 1,100, and [histories](foundings.md) gained about 1,050.
5. **Random seeds now draw an operator's mistakes, and keep finding faults. Two failures are open, and can fail CI.** In seed 9002543, `history choose` stopped the history that served, for one whose stores with the shard map had all rejoined.
   The command now refuses that.
   Of about 900 seeds of `--mistake forced`, 9100889 failed at de52373b:
   after `history choose`, which left three nodes, a write-off did not end. By the trace, the operator stopped a node that had part of a shard, as the command advises. That was the history's only seed, and one of its three logs. No check had seen a lost row by then.
   CI's 3,200 fresh seeds hold about 60 of that mistake, so roughly one run in six may meet one of the two. Of five other faults that the mistakes found, four are fixed, and the fifth loses nothing. Treat a failing seed as a bug.
6. **Most new mutants have never been run.** All 209 apply. `identity-foreign-store-taken` and `lineage-stopped-node-serves` each survived 80 random seeds, and were not tried against the stories.
   The checks of the mistakes `misplaced`, `clone` and `declared-lost` have not been seen to catch a mutant.
7. **Open, and losing nothing:** [read-errors-stop-commits](bugs/read-errors-stop-commits.md), a second case of [moved-coordinator-is-needed](bugs/moved-coordinator-is-needed.md), the rest of [forced-past-lost-chunks](bugs/forced-past-lost-chunks.md),
   and [retired-generations](bugs/retired-generations.md). Not explained: `status` may call a cluster healthy beside a destroyed coordinator that the controller has never heard from (see 845383f7),
   and one held feed was too far behind in a run that filled every disk.

8. **No full run of `.ci/run` passed on the last commit.** One on the same product code failed only the shell's test, by a random node id. That test was mended, and passed in the next run, which had the patch above.

## By subject

| subject | seen to hold | not done |
|---|---|---|
| Lost data and wrong answers | Every reproducer passes. Three needed a stricter copy, which [the review](four-rules-review.md) confirmed. Its six findings are fixed. Folders and backups of the real 3cd6cf4 and 7f152596 open in the suite, and `scripts/check-import` carries 1aea678 over. Protocol 9 is gone | Items 1, 2 and 4 above |
| Storage | [Tests that any engine must pass](engine-conformance.md), which found torn-manifest. Sectors of 512 B to 16 kB work. Logs read half as much. The benchmark reports the disk's pauses | Both redesigns of the index, and every target |
| The pipeline, scale, snapshots, tenants, the standby | [One stop and restart](stop-and-restart.md) to protocol 11 is declared, so messages may change freely | All else |
| Backups | Restores outlast trouble in S3, the image has root certificates, and `stop` refuses at once | The redesign, and the other faults of S3 |
| The C API and the layers | The nine cases pass: 20,000 adds with reads take 0.11 s for 8.9, and draining 4,000 rows 0.45 s for 12. Indexes have versions | `fdb_c_api_tester` and the Java binding's tests were not run. The layers' other additions, the shell, and the guide |
| Promises and the manual | [The check from outside](promise-checks.md) lost nothing in eight runs of the fault harness and 25 scenarios, the last at 13927821. The README, changelog, runbooks, glossary and list of promises are rewritten. CI lints new scripts | Three later commits of product code have only the suite. docs/capacity.md still names commits. One rig, and rotating scenarios and mutants in CI |

## Changes to fault tests

[The table](promise-checks.md#the-changes-to-fault-tests-read-a-second-time) has each, with a second reader's verdict. Five had weakened a check, and all were restored:
21bb4111, a1a94990, 8d23b87f, 8b0dc289, and 1f6bdb69 for promise X26. 1d11f8f9 narrows the outside model's conflicts to FoundationDB's. Some changes are not in commits of their own: 074b0d43, 1f6bdb69, 21bb4111, 3fe7461b, 8b0dc289.

These were read a second time too, and are as strict or stricter:

| commit | what changed |
|---|---|
| ebffc8e1, d0c25e49, 513033a6, cd1f007f | They restore the weakened checks |
| 73b2f958, 3ef14958 | Folders from before the upgrade get their old label, and a test locks the addresses that it uses |
| 845383f7, b0abdc0a | A mistake begins only once a destroyed coordinator is replaced, and one more mistake is drawn |
| f87ac8c3 | Two tests of forced recoveries place the copies that they assume. They had failed 5 runs of 27 and 2 of 13 |

## Next

1. Close or prove the four gaps. They come before speed work.
2. Storage and the pipeline, side by side. `Custody` and the conformance tests are ready for a second engine.
3. Win back the load in key order, which probably waits for the gate, and the clients' CPU, which probably goes to index versions. Neither cause has been isolated.

Processor time limits the work. On 32 cores a full build takes 37 CPU-minutes, the stories about 150, and 3,200 seeds 40. Eight builders at once made the suite take twice as long.
