# Status

**As it stands:** most known losses, wrong answers and plain ways to stay down are fixed, but every independent test has found new ones.
No subject is done. [The known issues](../docs/known-issues.md) list what is open, and [the bugs](bugs/README.md) what is fixed.

## Worst first

1. **No whole run of `.ci/run` has passed.** `scripts/test` at 80c322e9 failed three tests, and passed the rest. For two, fixes were taken back: [forgotten-commit-lands-later](bugs/forgotten-commit-lands-later.md) and [clear-behind-unwritten-rows](bugs/clear-behind-unwritten-rows.md). The third was a mistake in a story's helper. Afterwards clippy, the tests of documents, that story, 35 stories of full disks, three of the failing seeds and the two drawn scenarios passed. The suite was not run again.
2. **Acknowledged commits can still be lost:** [retired-coordinators-revive](bugs/retired-coordinators-revive.md), [restored-twin-votes-twice](bugs/restored-twin-votes-twice.md) and [three old logs](bugs/three-old-logs-lose-silently.md). Feeds still see half-restored keys.
3. **Fresh seeds still fail.** Of about 50,000 at 80c322e9, two had [snapshot-not-erased](bugs/snapshot-not-erased.md), which should fail one run of CI in eight. In 28, `salvage load` asked for a destroyed machine to be declared lost, in some for the second time. The simulated operator now does that.
4. **New bugs keep coming.** Three independent tests found 13. The worst, [replaced-node-votes-twice](bugs/replaced-node-votes-twice.md), is fixed, and that fix caused [upgrade-voids-replaced-votes](bugs/upgrade-voids-replaced-votes.md). Three tests of the latest fixes had not given their final reports, but had found four more, all open and three caused by the fixes: [rollback-leap-too-short](bugs/rollback-leap-too-short.md), [restart-voids-restore-mark](bugs/restart-voids-restore-mark.md), [until-breaks-own-hold](bugs/until-breaks-own-hold.md), [edit-refuses-restored-cursor](bugs/edit-refuses-restored-cursor.md).
5. **Several fixes change what operators and programs must do**, as the changelog lists. Versions leap at each cold start, every cursor from before a restore syncs afresh, and a stopped node on another computer needs `--assume-gone`. The outside scenarios have not been adapted to that, and `scripts/rotate` now fails one that runs out of time.
6. **Many open bugs have no test that is expected to fail.** The reproducers of the two bugs of handshakes could not tell after their fixes, on a busy machine.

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

A second reader has read all of the following but the two latest, and found them as strict or stricter, with these exceptions, which are still to be mended:

- **ae246e0f is weaker:** no story rejoins a site with an unsettled import. Nor does one check a backup through a failover in mid-import.
- **5b02a808 is a little weaker:** it restores anew without checking the faulted restore's rows. 80c322e9 allows any further line of errors.
- Since e1377869, `hostile` is never drawn.
- **cc92496d weakened promises P2, X2 and A1** by its table of limits.
- bfe59469 changed a story's timing outside a commit of its own, and is as strict.

| commit | change |
|---|---|
| 88093249, d3550105 | Restore the idle purge, and the scan at 300 kB a second, which undoes cc4e13f4 |
| 4bd164e1 | Beside floods, simulated clocks show a poll's work, so that time slices act |
| f1d2c557, 46b37d3a, f1dd9ae4, ac94f7a5 | Follow the new rules for holds, cursors and leaps |
| 3fd2e9f2, bc4a3d3e, 1040290d | Split helpers, and add a case under a lock |
| e1377869 | A scenario that runs out of time fails |
| 9098430a, c3461618, ae246e0f, 5b02a808 | Give commands the consent that they now ask for |
| the two latest | A plain restart's story has its former checks. The simulated operator declares a destroyed machine lost when a load asks |

090d0e80 also narrows one audit's range. Two unit tests went with the rule of failover that they covered.

## Next

1. Pass `.ci/run`: trace snapshot-not-erased, and play every scenario.
2. Bring back the two fixes, and finish that of retired coordinators.
3. Run the mutants and `scripts/demo`, give each open bug its test, and measure what the fixes cost. [The unlanded work](unlanded-work.md) has more tests, and [a patch](patches/seeds-draw-started-copies.patch) has seeds that start copies.
