# until-leaves-hold

**As it stands:** fixed. The command moves its hold when it ends, after it has printed everything.

**How it showed.** A job that ran every 45 s, with a limit of 70 s, found its hold broken at its third run.

**Cause.** The hold moved at the start and once a second, and a short run ended before that.

**Test.** `a_run_that_ends_at_a_version_moves_its_hold_there_and_refuses_a_later_start`, on real processes. No test had both options.

**Cost.** One more commit for each run.

**Second reader.** Read the loop: the hold moves only after the last line is flushed. Thirty runs in a row, with `--until` just before, at and after a commit, printed each change once, and each left the hold at its last position.
