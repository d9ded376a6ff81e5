# until-breaks-own-hold

**As it stands:** fixed. A run of `changes --hold --until` that outlasted `--hold-limit` failed with a broken hold.

**Found by** an independent test of the fixes for cursors and restores, on real processes.

**Cause.** Since [until-moves-hold-past-reader](until-moves-hold-past-reader.md), such a run renewed its hold at `--after` for ever, and failed once the cluster had broken that.

**Fix.** The hold stays at `--after` for as long as the cluster keeps it. From then on it follows the reader, as without `--until`, so that the next run finds its changes.

**Test.** `a_run_that_outlasts_the_limit_of_its_hold_ends_at_its_version_and_keeps_a_hold`.

**Cost.** The hold shows as broken for up to a second. A reader that is over 30 s behind at that moment still fails. A job that dies afterwards, and starts again at its old position, gets `TooFarBehind`.
