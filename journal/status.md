# Status

**As it stands:** the peak was held once at full size, before the last fixes: 249,841 of 250,000 saves a second for ten minutes, at 102 ms, with its backup 145 s behind. **Twice the peak is not reached, and most other targets are missed.**
[The known issues](../docs/known-issues.md) list what is open, and [the last release's status](status-at-eca5f8b1.md) has its gaps in the evidence, most of which remain.

## Worst first

1. **The full model check fails.** Without a witness, [failovers at both sites](bugs/rival-failovers-unnamed.md) can drop a commit that is not named. eca5f8b1 fails it too. Two models of bounded adds did not end.
2. **Other losses and leaks that are open.** A standby that never hears of its detachment keeps its old rights. A read-only restore beside an expiry, one moved coordinator of three, and held logs are not fixed. Nor is the loss of all three founders before their first write.
3. **Some workloads are slower than at eca5f8b1.** In a closed loop, [the 90/10 mix and wide writes do a third less](beside-the-last-release.md), and five saturated nodes 13% fewer saves. The cause is not traced.
   Admission also [passes a disk's stalls on to readers](stalls-beyond-memory.md), whose p99 is then 53 to 170 ms, for 10 to 12.
4. **No run at full size has this code.** The budget of machines was spent. The backup's fix and the probes' new connections have run on at most 34 nodes of one machine. The peak's machines had a core more than those of eca5f8b1's run.
5. **One host misses its tail under real conditions.** [The disk binds](stalls-beyond-memory.md) at about 14,800 saves a second, and slows every 34 s. No rate held a p99 of 25 ms for ten minutes: 10,000 had 496 ms.
6. **About one run of CI in sixteen can fail,** since [a declaration of loss](bugs/declared-lost-is-forgotten.md) can still be forgotten before it is stored, in about one fresh seed in 13,000. Nothing is lost by that. The check that excused it is undone.
7. **Overload.** [The one rule](one-admission-rule.md) gets 79 to 92% of the top rate, for an aim of 90, with more code than before. At full size, twice the peak got three machines blamed. The failure detector is not one rule, and nothing moves a starved sequencer.
8. **Wide transactions no longer collapse after a burst, but do not come back either:** [4,165 of 5,000 a second](contention.md#the-window-on-a-quiet-machine), for about 500. With a `max_retry_delay` they still collapse. `slow_job_never_commits` and `hot_key_starves_in_busy_client` are not fixed.
9. **Tests that can fail by chance.** The scenario `exclude` [failed one run of two](redesign-checked.md#the-final-code), and `auto` fails on slow machines. `--wide --seed 13881297584031` failed at 6002e73c, for no known cause.
   Two stories pass on their own seeds and have failed on others: `commits_slow_to_what_the_disks_take_and_no_further`, and `large_and_small_commits_go_on_while_proxies_wait_for_room`.

[An independent record](redesign-checked.md) of 6.8 million commits and 167 restores at 6002e73c shows nothing lost or wrong, and so does its shorter repeat on the final code. It left out upgrades, a standby, tenants, zones and clocks.
It found two faults, both fixed: a lossy sequencer was never named, and two slow workers held a backup back.
Also fixed: a founder's replay onto an unmounted folder, a revocation that falsely succeeded after an interrupted detachment, a forced recovery that hung, and a team of logs that stayed among the shards.

## By subject

| subject | done | not done |
|---|---|---|
| Room for the redesign | Crates by role, and one protocol. CI took 17 minutes 27 s on 32 cores at 208e7036, and [takes 48 on eight](ci-time.md#on-eight-cores). The demo and 20,050 fresh seeds pass | Those seeds had a weaker check, which is now undone: see item 6. This code's CI has not been timed on 32 cores |
| The pipeline | The peak, with a p99 of 1.27 times the skeleton's, and 39.5 bytes a save at the sequencer. At 70%, six faults kept nine tenths of the rate, and the sequencer's left a gap of 444 ms. On one machine, 40 power cuts under floods lost nothing, and a backup stayed within 4 s beside slow workers | Item 4. The median is 1.54 times the skeleton's, for 1.5. After the sequencer's loss, p99 took four seconds. Power cuts at full size, and twice the machines. At 15,000 a second a small cluster's median is 19 to 33% above eca5f8b1's, for 20 to 31% less CPU |
| Overload | One rule, with no collapse. Batch work gets the spare capacity, and prompt retries cost nothing. With 500,000 offered at full size, 295,000 were done | Item 7. The scenario `hostile`, crowds of handshakes, and large commits that outrun storage. Four floods of twelve can double a quiet tenant's p99 |
| Storage | [A real store of 57 GB](terabyte.md) holds its rate within its memory, and serves 2.6 s after a kill. The index takes at most 2.3 kB a save. A client takes 17 MB for the map of 40 TB. In memory at 15,000 a second, a save costs the servers 343 µs, and the client 318 | Items 3 and 5. A paged-out index costs 1.7 to 1.85 times the CPU, for 1.5. The distributor's node takes up to 335 MB, for 200. A write's CPU grows with a server's ranges. Erasure coding |
| Uneven load | [Bounded adds](bounded-add.md): 60,000 a second, with a p99 of 12 to 16 ms in all but one run of eight, which had 52. Reads of a hot value of 20 kB scale 6.9 times, and of 100 bytes 1.4. Beside a hot key, Quillbox keeps its rate at up to 1.24 times its p99, but that key got only 117 to 248 commits a second | Item 8. At the bound p99 is up to 27.5 ms, for 25. Unchanged programs get 293 to 305 commits a second on one key, and 278 to 290 with timeouts, for 300. Growth under load |
| Layers | The layers, the packages, the wheel, and [a Helm chart](../docs/kubernetes.md) | |
| Losses and promises | The independent record. The manual describes this build | Items 1 and 2. 50,000 seeds, all mutants, the older reproducers, and the eased tests of the last release |

## What the code has passed

These ran on 90d2cada. Since then only documents and two fault tests have changed. **No full run has followed those two.**

| check | failed |
|---|---|
| `.ci/run` on eight cores | nothing |
| The checks of `scripts/test-long` | nothing |
| 19,250 fresh seeds, and CI's 800 | none |
| `scripts/demo`, to a passed audit | nothing |
| The 63 scenarios that CI can draw, and seven heavy recordings | **`exclude`,** in one run of two, by a pause of 11 s |
| The full model check | **One of 121,** and two did not end |

The mutant `races-every-check-whole` had survived. A new story catches it. `scripts/mutate` has not been run over all mutants, so others may survive too.

## Changes to fault tests

A second reader read the changes after 6002e73c, and 0c992b3e and cede0ed9, and ran none. **405b7300 has since been reverted, and the story that 90d2cada removed is back as a known failure,** with no second reading.

| commit | change | verdict |
|---|---|---|
| 405b7300 | Salvage's check took every declaration of loss as lasting. It now allows a repeat if any node missed the command or has stopped since, until a healthy status shows the declaration stored. 2cfd7181 narrows the runbook to match. | **Weaker,** and that alone is why two failed seeds pass. Any node's stop is an excuse, so the check would pass the bug that c61b28a0 fixes. A status is healthy only with three copies and all nodes up, so a declaration that was stored and then forgotten can pass too. Excuse only a controller that was not told or has restarted since, while `\xff/nodes/` still names the machine. That is still weaker: only a fix lets the old check pass. 3f0da586 keeps its demand as a known failure |
| 06421e26 | The two long sweeps of long queues, and the drawn mutant, move from CI to `scripts/test-long`, unchanged. CI still checks that every mutant applies. | **Weaker in CI.** At 2 MB, about 600 seeds stay of 10,000, which find a bug of one in a thousand less than half of the time. No mutant is played. `scripts/stories` skips the sweeps too. It is as strict only if `scripts/test-long` is run. Its checks passed on 90d2cada |
| 638ad556 | `dropped-history` spares a machine that owns both its keys and the shard map, for the fullest one. | As strict: its demands and times are unchanged, and the old choice no longer set up the intended case. A feed across keys that were written off was played only by accident, and now is not. Add that case, with the clear as the right answer |
| 359a7011 | A story of a burst of 12,000 is added. That of 5,000 keeps its load, length and bound. | Stricter. But the new bound is 250 ms, about fifteen times the calm median, where the older story allows twice. The median settles at 100 ms, unexplained. |
| 0c992b3e | The two stories of refused writes send their commits by hand, and count every outcome but a commit. Unproven early reads are bounded at the credit plus 1,900, which is 3,948, for 4,000. | Stricter. It restores the shares of 95c43dfd, and does what was asked for a90fe713 |
| 0c992b3e, cede0ed9 | The flood of long conflict ranges must again leave the quiet tenant under twice its p99, now as a plain demand. | Stricter. It restores 978ecb93. It plays one seed, like the other floods, where the known failure played eight |
| 91d83b77 | Four stories of detachments are added. The mutant `tenant-detached-site-forgotten` removes both writes of the record. | Stricter, and the mutant removes the same rule. No new story has a witness, with which the first write may not commit |
| b4b662af | The founders also lose their volumes after one second. The older story keeps its 15 s and its demands. | Stricter |
| 3f0da586 | Stories are added of a store at the end of retired logs, and of a declaration that is not stored yet. A third is a known failure. | Stricter |
| c6969f3a, 1a588149, 711790f8 | One story each is added: a freeze after an election, a load beside a store that is opening, and a writer that overtakes a reader. | Stricter |
| 25f42923 | The burst of 12,000 is played again, and must end under twice the calm median, as a known failure. Its load, length and seed are those of 359a7011, and the two older stories are unchanged. | Stricter than 6002e73c and than just before. It does what was asked for 359a7011. Only the check of the medians gives the expected panic. It enforces no new bound until the bug is fixed |
| 90d2cada | The story of a sequencer that freezes 1.5 s after the controller goes down, which allowed a pause of under 2 s, is deleted with its rule (4503f542). A new one freezes the controller for 2.1 s under a grown timeout, and allows no new generation. | Stricter than 6002e73c, which had neither story, and whose stories in that file are unchanged. **Weaker than just before** in that one demand: the new story tests another thing and bounds no pause, so it is no replacement as strict. By the code, the deleted case can pause for about 3 s again, within G1. Keep it as a known failure. The new story plays one seed, and does not assert that the controller holds a role |

[The earlier changes](earlier-fault-test-changes.md) have a table of their own. Parts of 195628d9, 978ecb93 and 95c43dfd stay weaker there.

## Next

1. The rival failovers, and the two models that did not end.
2. The closed loops that lost a third: switch off stretched rounds, and then admission. Keep a disk's stalls from readers.
3. At full size: the backup's lag, power cuts, and then twice the machines. Blame no machine for packets that an overload has cost it.
4. Make a declaration of loss last. Restore the older weaker tests.
5. Let capped delays wait in the window of retries. Run every mutant.
