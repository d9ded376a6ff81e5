# imports-double-time

**As it stands:** fixed, and never released. Beside repeated imports, snapshots, holds and the logs' changes lasted only half their time.

**Found by** an independent test of the fix for [rollback-leap-too-short](rollback-leap-too-short.md), which caused it, on real processes.

**How it showed.** One unrelated key was imported every two seconds. A snapshot with `--keep 80s` and a hold with a limit of 80 s were gone after 55 s, and a feed that was away for 23 s got `TooFarBehind`.

**Cause.** Each import leapt to the [line](../../crates/protocol/src/version_line.rs) above its source. A line gains a second on the versions in every second, so each leap was as long as the time since the last.
`Leaps` and the logs' retention take a step of under 15 s for time.

**Fix.** At first an import that had to leap went a minute beyond the line, so that the leap was always seen as one. That caused [import-then-rollback](import-then-rollback.md), whose fix has short leaps counted rightly instead.
A source that is up to two minutes beyond a line counts as on it, or each import of the cluster's own fresh export would leap to the next, two years on.

| not taken | why |
|---|---|
| No leap, as before | The cluster then reaches the cursors that its source gave out after a cold start, and takes them |
| Waiting out a short leap | An import of one key would take up to 15 s |
| A margin of a day | It would have to be allowed for in sources, and a source that is really ahead by so little would not be passed |

**Tests.** `repeated_imports_end_no_snapshot_early_and_leave_no_feed_behind`, `imports_of_its_own_fresh_exports_keep_a_cluster_on_its_line`, and the mutants of that fix.

**Limits.** `Leaps` still counts up to five seconds too many for each leap of over a minute, so an age can be a twelfth too high.
