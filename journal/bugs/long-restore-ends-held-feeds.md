# long-restore-ends-held-feeds

**As it stands:** partly fixed. A Rust program's feed that has no overflow still gets `TooFarBehind` beyond 256 MiB of changes within one restore, which breaks promise B19.

**Found by** an independent test of the fix of [feeds-see-half-restored-keys](feeds-see-half-restored-keys.md), which caused it. `changes --hold` failed just after an import that had outlasted `--hold-limit`, although it had missed nothing.

**Cause.** A feed keeps a restore in its reader's memory until that has ended, so the reader's position, and with it the hold, stays before the restore.

| showed as | fix | test |
|---|---|---|
| The hold of a reader that keeps up was broken | The time for which restores were writing does not count towards the age of a feed's hold (`distributor/restore_times.rs`) | `a_reader_keeps_its_hold_through_a_restore_that_outlasts_the_limit` |
| `next` did not return meanwhile, against F9 | It gives empty answers, with the same `through` | `a_feed_answers_a_few_times_a_second_during_a_restore` |
| The command failed beyond 256 MiB | `ChangeFeed::with_overflow` takes a place for the rest, and the command gives it a temporary file | Only unit tests: `it_takes_any_restore_with_an_overflow` and `commits_come_out_once_and_in_order`. On real processes, the command printed an import of 290 MiB whole |
| The command failed on a hold that was broken meanwhile, as it still is for want of room | It places the hold again once its reader has passed the restore | `a_held_feed_goes_on_after_an_import_that_outlasts_its_hold` |

**Cost.** A hold does not know its reader's keys, or whether that reader lives. So during any restore, all feeds' holds keep the logs, until those are short of room. The command may fill the disk of `$TMPDIR` until 8 GiB or a tenth of it is free, whichever is less.

**What is left.** `next` returns its changes in memory, no answer may end within a restore, and a restore may be of any size. No fix can keep all three for a program that does not change: the client would have to take memory without bound.
Such a reader gets an error, and never a gap. If it has a hold, its position is still good for a feed with an overflow, or for `changes_within_restores`. `it_takes_any_restore_without_an_overflow` is expected to fail.
