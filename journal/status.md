# Status

**As it stands:** the pipeline has its order team, and writes each payload once. **The peak is not held:** at full size, on noisy hosts, 144,000 saves a second were held and 161,000 done. Half the machines held half the peak for 10 s, with no backup.
[The known issues](../docs/known-issues.md) list what is open, and [the last release's status](status-at-eca5f8b1.md) has its gaps in the evidence, most of which remain.

## Worst first

1. **No gain in rate is shown at full size.** [The table](where-the-time-goes.md#with-the-order-team) has the causes: a log's thread fills with its subscribers, and admission then holds everybody back. The skeleton too missed the peak on those hosts. At half size a save took 79 ms at best, against the skeleton's 35.
2. **[The one admission rule](one-admission-rule.md) has not run at full size.** An overload gets 79 to 92% of the top rate, where the aim is 90%. It has more code than the rules before it, five floods of twelve can double a quiet tenant's p99, and large commits still outrun storage.
3. **Losses that are still open.** A founder that is stopped in the cluster's first ten seconds can replay onto an unmounted folder. A standby that is detached while out of reach keeps its old rights. After a forced recovery, a returning node that has only unfiled parts erases them. `history choose` lacks the check that `force-recover` has gained. held-logs-not-copied, moved-coordinator-is-needed and a read-only restore beside an expiry are not fixed.
4. **Five fault tests are weaker,** in bold below.
5. **The failure detector is not yet one rule,** and has as much code as before. `slow_sequencer` and the crowd of handshakes still fail, on a loaded host. At full size it blamed three machines during the load. Losing the sequencer with the next spare can take 600 ms.
6. **Ten older mutants have never been seen caught,** and CI fails if it draws one that survives. The journal of [the unlanded work](patches/unlanded-work-journal.patch) lists them.
7. Five saturated nodes did 12% less than eca5f8b1 at 18a36365. That has not been worked on, or measured again.
8. **The results, the capacity guide and the README's figures for one host are of earlier builds.** The order team's gain by itself is not measured, since no build without it ran on the same VMs. The new cut of resolvers' ranges, the backup's restarted rounds and prefetching have had no independent attack.
9. Two pieces of source look written twice, and we have not examined them: a stretch of `python/src/records.rs`, and the refill in `storage/src/copy_pace.rs` beside `pacing/rate_limiter.rs`.

Three losses were found and fixed: a blank founder that replayed the logs onto an unmounted volume (seed 7307509), a forced recovery that left shards stuck for good, and [unfiled commits behind bad blocks](order-team-review.md), which the order team had brought.

## By subject

| subject | done | not done |
|---|---|---|
| Room for the redesign | As before | 20,000 fresh seeds on one commit, and a checked demo. CI takes half a minute more than its 20 |
| The pipeline | [The order team](order-team.md), with a model, 14 mutants and [an independent attack](order-team-review.md). At 70% of half the peak, six faults each kept nine tenths of the rate, and the longest gap was 116 ms. Resolvers' ranges follow several seconds' work, and a backup gets its workers at once | The peak, its latency, and twice the peak. The sequencer has 57 bytes a save, for 40. Faults and power cuts at full size. Thousands of light clients |
| Overload | [Nodes are judged by silence](silence-and-load.md), on connections that load does not fill, with [an independent attack](detector-review.md). Watches leave a silent server. Keys are P-256 | Items 2 and 5 |
| Storage | [Fewer messages](fewer-messages.md): scans prefetch, which a C program must ask for, and a sync's median fell from 4.0 to 2.8 ms. The shard map of 40 TB takes a client about 20 MB (counted). Manifests encode only what changed | A save costs the servers 479 µs and the client 451, for 350 and 260. Its p99 at 15,000 a second was 17.8 ms against 13.7, within the runs' spread. The collector frees only its own files early. The run of 50 GB, and `real-conditions` |
| Uneven load | Shards move only for a need. None moved in any step at full size, and 2.2% of one copy in ten minutes on 16 nodes | Bounded adds, contention, read-hot keys. Growth under load still has a bad second |
| Layers | Release numbers, the wheel, the client package, the application guide, purges, and slow transactions by tag | Kubernetes. Quillbox's cost was not compared across these |
| Losses | Requests to proxies name their run. The margin counts snapshots. Without TLS a node admits only its own user. Revocations wait for a detached site. CI's harness has TLS and a backup | Item 3. Most eased tests of the last release |

## What the code has passed

| sweep | commit | failed |
|---|---|---|
| 1,700 `--ordered` seeds, and 400 more | at or about 2ceea792 | none |
| 7,800 fresh seeds and 520 `--contended` | five commits, from d700ec7c to 096c4aa2 | none |
| 3,200 fresh seeds in each run of CI | | none |

`.ci/run` passed in a fresh clone of 6421e480, in 20 minutes 27 s, with another build beside its first three minutes, and of ecda6706 in 20 minutes 30 s on idle cores. Only documents have changed since.
A run of 80052ccb had failed four tests. Two had stale inputs. One met files that an abandoned round of the backup had left, and a single worker's are now kept.
The fourth, of uploads beside small commits, was at 0.695 of a bound of 0.7 on one seed in 14. A commit's last chunk now goes with its delivery, which saves a trip. We have not swept that story's seeds since.

## Changes to fault tests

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

After that reading, a unit test of the harness gained a field in its input, and the next release's patch followed a comment. [The earlier changes](earlier-fault-test-changes.md) have a table of their own.

## Next

1. Make a log's work for each save independent of its subscribers, and take the payloads' syncs out from behind it. A backup's workers could each read whole batches of their own.
2. Finish the admission rule, and try it at half size with a backup.
3. Keep stragglers from recutting the resolvers' ranges. File a team's decisions in one message.
4. The peak at full size. Start the clients in a command of their own, so that no time limit ends them.
5. Restore the five weaker tests, run the ten mutants, and sweep 20,000 seeds.
