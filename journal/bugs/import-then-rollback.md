# import-then-rollback

**As it stands:** fixed, and never released. If all disks were put back within a minute of an import, a feed could later accept an undone version, and skip a commit.

**Found by** an independent test of the fix of [imports-double-time](imports-double-time.md), which caused it, on real processes. Versions resumed 54 s below undone ones.

**Cause.** An import landed a minute beyond the [line](../../crates/protocol/src/version_line.rs), or a day beyond a source that was ahead of its target. A cold start lands only on the line.
Those margins also sent the next cold start to the next line, two years on, since the recovery that locks an import's keys opened beyond the line. About 128 rounds of export, import and cold start would have passed 2^53.

**The invariant.** A cold start must pass an import that its disks have forgotten, and an import must pass a cold start of its source. Neither can know of the other, so both must land at the same place: *on a line, and never beyond it*.

**Fix.** Both margins are gone (`backup/src/restore/target.rs`). The minute was there so that no leap was short enough to pass for time, which is now seen to where time is counted:

- An import notes a leap of up to a minute in `Leaps` before it makes it (`client/src/leaps.rs`).
- The logs' retention counts versions only as far as the distributor's monotonic clock has gone (`distributor/src/plan/trim.rs`).

| not taken | why |
|---|---|
| A cold start leaps that minute further too | An import must then pass that, and a cold start the import, without end |
| The same, but an import within a minute of the last does not leap | It misses a cold start of its source in that minute |
| Lines that rise in steps | Within a step they gain nothing on the versions, so the least error of a clock would cost two years |
| Waiting out a short leap | Imports in a row would each take seconds |

**Tests.** `no_mixture_of_imports_cold_starts_and_rollbacks_repeats_versions_or_leaves_the_line` draws random sequences of those, and of recoveries. `repeated_imports_end_no_snapshot_early_and_leave_no_feed_behind` fails without either way of counting time.
The mutants are `import-leaps-beyond-line`, `short-leap-passes-for-time` and `retention-counts-short-leaps`.

**Cost.** [imports-starve-readers](imports-starve-readers.md) is open. Each import leaps, and may take one more commit. Its lock had cost a recovery anyway. Beside an import every two seconds, a snapshot was called 47 s old after 55 s.
The day's margin had also allowed for a wrong clock, but only if the source was ahead of the target. Now a clock that is behind by over half the time since the source's last cold start can always leave some of the source's later versions unpassed.

**Limits.** Disks know nothing of an import from a source on a higher line, or beyond its own: one that a failover, `force-recover` or `advance_version_past` has put there. Those versions are refused only until this cluster reaches them, as in [feed-position-reached-again](feed-position-reached-again.md).
A cold start can still leap by two years if an import died between its leap and its lock, or if its clock was ahead by more than the lock took. A site that has failed over lands up to four years further at each leap, on purpose.
