# Status

**As it stands:** most known losses and wrong answers of 252a0406 are fixed, but not all, and every independent test so far has found new ones.
The ways to stay down are nearly untouched. No subject is done. [The known issues](../docs/known-issues.md) list what is open, and [the bugs](bugs/README.md) what is fixed.

## Worst first

1. **Acknowledged commits can still be lost.** If [all three logs come back with old disks](bugs/three-old-logs-lose-silently.md), the last two seconds go without notice.
   A firewall that [forges resets](bugs/firewall-passes-for-stopped.md) lets `force-recover` give up a running machine. A reader of [`changes --hold --until`](bugs/until-moves-hold-past-reader.md) that dies loses what it had buffered.
2. **Wrong answers remain**, mostly where a cursor or a bare version outlives its history: after [a rollback of all disks](bugs/cursor-survives-disk-rollback.md), [a restore between pages](bugs/sync-cursor-misses-restore.md), or [a switchover after a forced recovery](bugs/switchover-forgets-forced-recovery.md).
   Also [restore-exits-zero-without-restoring](bugs/restore-exits-zero-without-restoring.md), [import-lock-not-mirrored](bugs/import-lock-not-mirrored.md) and [forgotten-commit-lands-later](bugs/forgotten-commit-lands-later.md). `force-recover` can undo a revocation.
3. **New bugs keep coming.** Three independent tests of 252a0406 found 17. In the worst, forked Rust workers lost acknowledged commits, which is fixed.
   Five tests of the fixes found 24 more, some caused by the fixes. Of those, [destroy-breaks-released-programs](bugs/destroy-breaks-released-programs.md), [stray-view-strands-client](bugs/stray-view-strands-client.md) and [unfinalized-sites](bugs/unfinalized-sites.md) are still in.
4. **Two tests pass by the luck of their seed.** `tenant_floods::beside_scans` fails on about a third of other seeds. Wide seed 24 failed when a hung disk's requests outlasted the test's allowance.
   Each passes since an unrelated change redrew it, and neither cause is fixed.
5. **Many open bugs have no test that is expected to fail.** Their files say so.

## By subject

| subject | fixed | not done |
|---|---|---|
| Failing seeds | Six of tenants, one of a snapshot, one of progress and wide seed 730200035, each with a story | Wide seed 730200578 is [every-node-starved](bugs/every-node-starved.md). The seeds of `late_nodes_that_are_past`, and those of [the unlanded work](unlanded-work.md), are not traced. 50,000 seeds. `scripts/demo` on a fresh clone |
| [One node, state or store taken for another](addressees.md) | The twelve bugs of addresses, copied folders, undone runs, forgotten zones | Forged resets and three old logs. Random seeds that start copies are only [a patch](patches/seeds-draw-started-copies.patch) |
| Clients and layers | Most | The cursors above, and unversioned indexes beside an older release |
| [The standby](site-fence.md) | 26 of 27 reproducers pass. The other cannot tell | Its rows in the known issues |
| Backups and restores | 26 of 27 reproducers pass | Feeds across a restore |
| What the operator is told | All ten, several in part | Snapshots' copies are not repaired |
| Rights and TLS | All nine, empty prefixes and a tenant's `status` | Revoked names after a restore. The leaks in the known issues |
| Staying down | An unwritable coordinator, a split by `readdress`, and `force-recover` giving up a live node | All the rest |
| The tests | Two that had been eased are restored | The others. The rotation still skips a scenario that runs out of time. 95 promises lack a verdict |

## Gaps in the evidence

- The new stories of the standby and of histories were never seen to fail without their fixes, and neither were a few tests of the C API, backups, clients and the command line.
- No independent test has tried the last three fixes, or those of byte order marks and line ends.
- No new mutant has been run. The suite checks only that they apply.
- The reproducer of tenants on links of 450 ms could not tell after its fix: on a busy machine the whole cluster stalled, as 252a0406 did.
- Two fixes for sites of mixed releases have reproducers, but no test in the suite.
- What the fixes cost is not measured. With a witness, each read version and commit takes another round trip. Tenants are disconnected by an outage of about 2 s.
  An index without a version reads its whole store once in each process. An import costs a recovery. [The last measurements](status-at-252a0406.md) are of 252a0406.

The protocol is 12, and the suite upgrades a real build of 252a0406 to it under load.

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

## What the code has passed

No whole run of `.ci/run` has passed. The run at 4da16862 failed two tests, by [forced-flush-takes-last-room](bugs/forced-flush-takes-last-room.md) and [idle-pause-counts-as-late](bugs/idle-pause-counts-as-late.md), and passed all others. Both causes were then mended.
On the final code these passed: the lints, 795 of 797 stories, the tests of seeds with 3,200 fresh ones, those of the documents, the engine's own, and the unit tests of the server and of backups.
Of the two longest stories only the failing seed was played again. The other tests were not rerun after the last three small fixes, and `scripts/rotate` has not run, though its scenario passed at 4da16862.
4,700 more fresh seeds passed at 10ead304.

## Next

1. Give cursors and versions one rule for their history, and close the other wrong answers above.
2. Mend the two marginal tests, run the new mutants, and give each open bug its test.
3. Take up the ways to stay down, and measure what the fixes cost.
