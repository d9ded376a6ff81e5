# long-restore-ends-held-feeds

**As it stands:** partly fixed. A restore or an import that outlasts `--hold-limit` breaks the hold of a reader that keeps up. Beyond 256 MiB of changes, even an open or held feed gets `TooFarBehind`. Both break promise B19.

**Found by** an independent test of the fix of [feeds-see-half-restored-keys](feeds-see-half-restored-keys.md), which caused it. `changes --hold` failed just after such an import, although it had missed nothing.

**Cause.** A feed keeps a restore in its reader's memory until that has ended, so the reader's position, and with it the hold, stays before the restore.

**Fixed.** The command goes on if its hold is broken and a restore of its keys lies after the hold. It places the hold again once its reader has passed that. Test: `a_held_feed_goes_on_after_an_import_that_outlasts_its_hold`.

**Open.** The hold is broken meanwhile, so a reader that restarts then, or takes over 30 s for that one answer, must scan afresh. So must one that meets the 256 MiB. Each gets an error, and never a gap.
`--within-restores` has neither limit. A fix would keep the withheld changes on the reader's disk, or read them a second time from logs that are held for as long as the restore runs. Neither has been tried.
The earlier fix stays, since without it readers took half-restored keys for whole, with no error.

**Test.** `a_reader_keeps_its_hold_through_a_restore_that_outlasts_the_limit` is expected to fail. The 256 MiB have only the unit test `it_takes_only_so_much`, which shows the limit.

**It also breaks F9:** `next` does not return while the feed's keys are being restored.
