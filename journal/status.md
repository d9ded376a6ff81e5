# Status

**As it stands:** **the peak is held:** at full size, 249,841 of 250,000 saves a second for ten minutes, at 102 ms, with no recovery and every audit passed. **The backup fell 145 s behind meanwhile.**
[The known issues](../docs/known-issues.md) list what is open, and [the last release's status](status-at-eca5f8b1.md) has its gaps in the evidence, most of which remain.

## Worst first

**About one run of CI in five should fail,** since one fresh seed in 13,000 meets [an open bug](bugs/declared-lost-is-forgotten.md): a refusal, with nothing lost. The last full run failed so. Fix that first.
CI also draws the mutant `races-every-check-whole` for this code, and **we have not seen it caught:** seven minutes of `scripts/mutate` did not end, and 300 `--contended` seeds pass with it. If it survives, CI fails.

1. **Losses that are still open.** A founder that is stopped in the cluster's first ten seconds can replay onto an unmounted folder. [Its fix](bugs/blank-founder-outruns-its-volume.md) is a patch, since it draws a schedule on which a recovery takes too long.
   A standby that is detached while out of reach keeps its old rights. held-logs-not-copied, one moved coordinator of three, and a read-only restore beside an expiry are not fixed.
2. **The backup does not keep up at the peak.** [Its slowest workers](where-the-time-goes.md#the-peak-for-ten-minutes) hold it back. Late parts now move to other nodes, which only the simulator has run.
   The run's machines had a core more than those of eca5f8b1's, so the gain in rate is not the code's alone.
3. **One host misses every target under real conditions.** At 18,000 saves a second p99 is 6 s, and at 12,000 it is 442 ms, from [stalls of 600 ms](stretched-rounds.md) that are not traced. One node passed its `--memory` by 3%. That was one run of four minutes a step.
4. **Wide transactions do not recover from a burst on real processes,** and stay at [about a tenth of their rate](contention.md#on-a-quiet-machine), as before. `slow_job_never_commits` and `hot_key_starves_in_busy_client` are not fixed.
5. **Overload.** [The one rule](one-admission-rule.md) gets 79 to 92% of the top rate, for an aim of 90, and has more code than the rules before it. Four floods of twelve can double a quiet tenant's p99, and large commits still outrun storage. At full size, twice the peak got three machines blamed.
6. **The failure detector is not one rule,** and has grown. `slow_sequencer` and the crowd of handshakes have not been run again since they failed. Nothing moves a sequencer whose host withholds its cores.
7. **Some fault tests are weaker,** in bold below. Two stories pass on their own seeds and fail on others: `commits_slow_to_what_the_disks_take_and_no_further` on 2 of 16, and once `large_and_small_commits_go_on_while_proxies_wait_for_room`. Any change of schedule can make them fail in CI.
8. The logs' borrowed memory, the late parts of a backup and the settling of resolvers' ranges have had no independent attack. Most of the results for one host are of earlier builds.

[An independent attack](bounded-add-review.md) found one wrong answer in the new bounded add, which is fixed, and then none in 3.6 million commits under 304 faults.
Three older losses are fixed: a returning log with only parts of dropped commits, `history choose` without its check, and a moved coordinator with two seats.

## By subject

| subject | done | not done |
|---|---|---|
| Room for the redesign | CI is within its 20 minutes, and the demo passes | One of 20,000 fresh seeds fails |
| The pipeline | The peak, with a p99 of 1.27 times the skeleton's, and 39.5 bytes a save at the sequencer. At 70%, six faults kept nine tenths of the rate, and the sequencer's left a gap of 444 ms | The backup. The median is 1.54 times the skeleton's, for 1.5. After the sequencer's loss, p99 took four seconds. Power cuts, and twice the machines. With stretched rounds, a small cluster's median at 15,000 is 20 to 35% above eca5f8b1's. Before those it was level, but for 30,000. Five saturated nodes did 21,400 to 25,200, against 22,000 to 26,900 at 39cbf9ce, in turns |
| Overload | One rule, with no collapse. Batch work gets the spare capacity, and prompt retries cost nothing. With 500,000 offered at full size, 295,000 were done | Items 5 and 6. The scenario `hostile`. The cliffs' rows 2, 6, 9 and 10 |
| Storage | [A real store of 57 GB](terabyte.md) holds its rate within its memory, and serves 2.6 s after a kill. The index takes at most 2.3 kB a save. A client takes 17 MB for the map of 40 TB. In memory at 18,000 a second, a save costs the servers 319 to 396 µs, and the client 290 to 318 | Item 3, where those are 467 and 317 µs, and 26.9 kB. A paged-out index costs 1.7 to 1.85 times the CPU, for 1.5. The distributor's node takes up to 335 MB, for 200. A write's CPU grows with a server's ranges. Erasure coding |
| Uneven load | [Bounded adds](bounded-add.md): 60,000 a second, with a p99 of 12 to 16 ms in all but one run of eight, which had 52. Reads of a hot value of 20 kB scale 6.9 times, and of 100 bytes 1.4 | Item 4. At the bound p99 is up to 27.5 ms, for 25. Unchanged programs get 293 to 305 commits a second on one key, and 278 to 290 with timeouts, for 300. 3% of Quillbox on one key is not measured. Growth under load |
| Layers | [A Helm chart](../docs/kubernetes.md), checked by an API server and as processes. With the new layers, [a save's CPU](stretched-rounds.md) was level with eca5f8b1's or lower | |
| Losses | All [eleven old mutants](old-mutants.md) have been seen caught. Five weaker tests are restored, two as known failures | Item 1. The eased tests of the last release |

## What the code has passed

| check | commit | failed |
|---|---|---|
| 20,000 fresh seeds | 208e7036 | **one,** by [a refusal](bugs/declared-lost-is-forgotten.md), with nothing lost |
| About 4,000 more, some `--wide`, `--ordered` or `--contended` | many | none |
| `.ci/run` in a fresh clone, in 17 minutes 27 s | 208e7036 | nothing |
| `.ci/run` again | 216683b3 | **One fresh seed,** by that refusal. And a story that expected a known failure, which no longer fails. cede0ed9 demands its success, and no full run has followed |
| `scripts/demo`, to a passed audit | 208e7036 | nothing |

The full model check and `scripts/mutate` over all mutants have not been run on this code.

CI had two faults of its own, each of which failed it now and then: a check of Quillbox's shape whose bound was too near the mean, and a race in the runner's look at the processes.

## Changes to fault tests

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

[The earlier changes](earlier-fault-test-changes.md) have a table of their own.

## Next

1. The forgotten declaration of loss. Then at full size: the backup's lag with late parts moved, and power cuts. Start the skeleton with a minute to spare. Then twice the machines.
2. Trace the stalls under real conditions, and the wide transactions after a burst.
3. Let a new controller's timeout shrink, and apply the founder's patch.
4. Blame no machine for packets or links that an overload has cost it.
5. Restore the three weaker rows, and then the last check of the promises.
