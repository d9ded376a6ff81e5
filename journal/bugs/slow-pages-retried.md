# slow-pages-retried

**As it stands:** fixed. A resumed restore, or a backup's snapshot, never ended if one page took longer to read than its version lives. No answer was wrong.

**How it showed.** On seed 1798880939575599 at 2b590f4, one of the fresh seeds of a run of the suite: "did not restore a backup within 123s". Its versions lived for a fraction of the shipped time, and its reads were cold.
With the shipped five seconds it takes under 200 kB a second for a restore, and 50 kB for a snapshot.

**Cause.** The audit of a resumed restore asked for a megabyte in one transaction, and each retry asked for the same. The snapshot's first page had the same flaw. `import` already asked its source for less.

**Fix.** [`PageSize`](../../crates/backup/src/page_size.rs): each retry asks for half as much, and each success for half as much again.

**Wrong guess.** Starting each range file at the full size again also ends, but spends most of its time on attempts that fail.

**Tests.** `a_restore_is_resumed_although_a_full_page_cannot_be_read_in_time` and `a_snapshot_ends_although_a_full_page_cannot_be_read_in_time` failed before, on three of three seeds.

**Cost.** After retries for other reasons, such as a recovery, a few pages are smaller.

**Siblings.** `import` compared its target in fixed pages of some 250 kB. It now shares the audit's loop (`backup/src/compare.rs`). Its test, on real processes, is
`an_import_is_verified_although_a_full_page_cannot_be_read_in_time`. That fails with pages that do not shrink.
The distributor reads the shard map in such pages too, and that has not changed. We tried it with every link at 50 to 200 kB a second, and versions that lived for one second. Some seeds got no distributor's report in 30 s,
but most of those did so with shrinking pages too, and in the one that we traced, probes were calling links broken. So we could not show that the change helps, and left it out.

**Second reader,** by reading only. The size never reaches zero, and decides nothing about which rows are compared or saved. A smaller page does not shorten a long run of shards without rows.

**Second reader** of the change to `import`, by reading only. A page with no rows is always the last, so missing, extra and changed rows are all still found.
The simulator's audit now has such pages too. On seed 52104328 the old one read for just over the 300 ms that a version lived, again and again, so the test was wrong. The new one reads every row in the same time limit, and that seed passes.
