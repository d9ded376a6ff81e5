# Status

**As it stands:** the known losses that take only plain use or one ordinary fault are fixed, but every independent test still finds new bugs, many of them in the latest fixes.
No subject is done. [The known issues](../docs/known-issues.md) list what is open, and [the bugs](bugs/README.md) what is fixed.

## Worst first

1. **Acknowledged commits can still be lost:** [stop-after-second-handover](bugs/stop-after-second-handover.md), [retired-coordinators-revive](bugs/retired-coordinators-revive.md) while all successors are off, [three-old-logs-lose-silently](bugs/three-old-logs-lose-silently.md), and a machine that an operator wrongly declares gone.
2. **Wrong answers that have a fix left to try:** [backup-launders-half-written-store](bugs/backup-launders-half-written-store.md), [stopped-backup-looks-fresh](bugs/stopped-backup-looks-fresh.md), [unseen-destroy-keeps-cursors](bugs/unseen-destroy-keeps-cursors.md), [check-misses-headers](bugs/check-misses-headers.md), [erased-folder-counts](bugs/erased-folder-counts.md), [import-then-rollback](bugs/import-then-rollback.md). Leaks: [reseeded-site-not-suspended](bugs/reseeded-site-not-suspended.md), [unheard-detach-undoes-revocation](bugs/unheard-detach-undoes-revocation.md).
3. **Fixes cause bugs.** Three tests of 583ec2c8 found 17 bugs. Three tests of the fixes that followed found 18 more, of which nine were regressions. Seven of those nine are fixed. [long-restore-ends-held-feeds](bugs/long-restore-ends-held-feeds.md) is partly fixed, and [restarted-standby-looks-unavailable](bugs/restarted-standby-looks-unavailable.md) is open. A test of those repairs found three more, two of them regressions. All three are open and have no test in the suite, since the last run of CI had begun.
4. **Fresh seeds.** 10,000 passed at f7c7f3d5, beside CI's own. Of roughly 10,000 at f4b64f14, a count that is estimated from processor time, one failed, by [stand-ins-force-hung-log](bugs/stand-ins-force-hung-log.md), which is fixed. Rarer causes may remain.
5. **Several fixes change what operators and programs must do**, as the changelog lists. Versions leap at each cold start and at most imports, feeds wait for a restore's end, and a forced failover suspends tenants.

## What the code has passed

`.ci/run` passed whole at f7c7f3d5, in 43 minutes beside other work. Only documents have changed since. `scripts/test` had also passed at f4b64f14.

All 63 scenarios that CI draws held at 583ec2c8 and f4b64f14. [An independent record](promise-checks.md#an-independent-record-at-583ec2c8) of 1.2 million attempts at 583ec2c8 had no loss and no wrong answer.
The protocol is 12, and the suite upgrades a real build of 252a0406 to it under load.

## Gaps in the evidence

- 50,000 fresh seeds, 2,000 wide ones and 2,000 of progress have not passed on one commit. No random seed or outside check draws a standby, and the outside check has no tenants.
- Few of the new mutants have been run, nor has the full model check. The suite checks only that each mutant applies.
- Most open bugs of overload and damage have no test that is expected to fail. Nor have [restore-refuses-earlier-cursors](bugs/restore-refuses-earlier-cursors.md), [feed-refuses-kept-position](bugs/feed-refuses-kept-position.md), [revived-run-is-hard-to-clear](bugs/revived-run-is-hard-to-clear.md), [restarted-standby-looks-unavailable](bugs/restarted-standby-looks-unavailable.md).
- Some tests were never seen to fail without their fixes: many early stories of the standby, and those of [commands-hang-at-detached-standby](bugs/commands-hang-at-detached-standby.md), [imports-stop-time](bugs/imports-stop-time.md).
- The reproducers of the two bugs of handshakes, and of tenants on links of 450 ms, could not tell after their fixes, on a busy machine.
- [The leads](leads.md#from-the-tests-at-583ec2c8-and-f4b64f14) of the latest tests have not been tried.

## What the fixes cost

**The main job's peak has fallen by about a third,** and the cause is not traced. The two builds took turns, three runs each, on a shared host with 32 cores of an AMD EPYC:
`ledgerline-bench quillbox --rate 15000,24000 --clients 1500 --length 10s --warm-up 3s`. Every audit passed.

| | 252a0406 | f7c7f3d5 |
|---|---|---|
| saves a second with 1,500 clients, worked out from the servers' cores and saves per CPU-second | 38,900 / 33,300 / 42,700 | 27,900 / 25,200 / 22,900 |
| saves per server CPU-second there | 3,766 / 3,736 / 3,980 | 3,374 / 3,273 / 3,114 |
| the same at 15,000 a second | 2,185 / 2,403 / 2,214 | 2,056 / 2,217 / 1,963 |
| the clients' CPU for each save at 15,000, ms | 0.44 / 0.41 / 0.45 | 0.47 / 0.45 / 0.49 |
| runs that sustained 15,000, and 24,000 | 2, 0 | 2, 0 |

Latencies were not kept. The host held the cores back for 10 to 169 s in a run, summed over all of them.

With a witness, each read version and commit takes another round trip. Tenants are disconnected by an outage of about 2 s. An index without a version reads its whole store once in each process. An import costs a recovery.
A coordinator's restart takes another round and a sync, and a cold start with an empty coordinator's disk 2.5 s more. A standby that always lags by over 0.2 s restores only by version. Each bug's file has the rest.

## Changes to fault tests

| commit | change | second reader |
|---|---|---|
| 9ec8a65a | Damages a store's runs only once it has flushed | As strict |
| fedbb96c | Restores the bounds on tenants' shares and an engine's memory. It also has product code | Stricter |
| 35522506 | Reinstates a revoked tenant | As strict |
| 343c1569 | A list of stores set aside must fail while nodes are down | Stricter |
| e215c6c5 | Mutants for tenants and silent keepers. It also changes the story of `/ready` | As strict |
| d6851a22 | Error 1022 counts as an unknown outcome | As strict |
| 31e00d03 | The minority's story fails on its vote | As strict, but it no longer misleads a node to itself |
| 517aa0d6 | A primary that is cut off must stop at once | Acceptable: its time is tighter, but it no longer tests `--max-lag`, which two other stories do |
| 54bfbb71 | The simulated store also gives wrong answers | As strict, but each older fault has a fifth of the draws, for a third |
| ab59a753 | Mutants for removals and salvage | Acceptable: its story is stricter |
| cc4e13f4 | A new story's scan has a rate of 1.5 MB a second, for 0.3 | **Weaker.** [The case that failed](bugs/low-rate-scan-stalls-tenant.md) must come back as an expected failure |
| 5723942a | An expected failure plays four seeds, for one | As strict |

A second reader has read all of the following, and found them as strict or stricter, with these exceptions:

- ae246e0f, 5b02a808 and 80c322e9 were weaker. e690dba0, 13d6e74a and cb29a00d have made that good.
- **815ed688 is a little weaker:** a refusal of `salvage load` passes even if it names a machine that has been declared lost.
- **4a909189 is a little weaker:** it tests the metrics' rule, and not their page.
- 0346c258 has had no second reader.
- Since e1377869, `hostile` is never drawn.
- cc92496d weakened promises P2, X2 and A1, and 47d3064b has undone that. B19 and F9 were weakened for the fix of feeds, and have their words again. B21 and N14 are reworded to follow fixes.
- Outside such commits: the new story of a standby's lag was widened to accept a refusal, after it failed on 2 seeds of 10. A model replaced the expected failure of twins, and a unit test of leaps no longer asserts the time that they lost. None has had a second reader.
- bfe59469 changed a story's timing outside a commit of its own, and is as strict.

| commit | change |
|---|---|
| 88093249, d3550105 | Restore the idle purge, and the scan at 300 kB a second, which undoes cc4e13f4 |
| 4bd164e1 | Beside floods, simulated clocks show a poll's work, so that time slices act |
| f1d2c557, 46b37d3a, f1dd9ae4, ac94f7a5 | Follow the new rules for holds, cursors and leaps |
| 3fd2e9f2, bc4a3d3e, 1040290d | Split helpers, and add a case under a lock |
| e1377869 | A scenario that runs out of time fails |
| 9098430a, c3461618, ae246e0f, 5b02a808 | Give commands the consent that they now ask for |
| f6bf2e46, 815ed688 | A plain restart's story has its former checks. The simulated operator declares a destroyed machine lost when a load asks |
| 3ab59472 | An ingestion behind a full disk plays four seeds, of which one must catch up |
| 08c88843 | The late nodes play 40 seeds, with a new client, and edit the cluster file as advised |
| 4a909189, a496b542, 825efda1 | Expected failures must now pass |
| 0346c258 | `lost-shards` waits 15 s for balancing, where it waited 5 |
| 13d6e74a, cb29a00d | A finished restore is checked before another, and a refusal has one line |
| ec9cd4f6 | A standby's story leaps after the disks are copied, since its setup relied on a bug |
| 4926a48e | The C API's commits are forgotten for a lost read version, and not a future one |

090d0e80 also narrows one audit's range. Two unit tests went with the rule of failover that they covered.

## Next

1. Fix stop-after-second-handover and the bugs of item 2, and try the leads.
2. Sweep the seeds, and run the mutants and the full model check, on one commit.
3. Give each open bug its test. [The unlanded work](unlanded-work.md) has more tests, and [a patch](patches/seeds-draw-started-copies.patch) has seeds that start copies.
