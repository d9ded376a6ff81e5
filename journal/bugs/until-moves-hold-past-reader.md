# until-moves-hold-past-reader

**As it stands:** fixed. A job that read `changes --hold --until` and died could lose what it had buffered.

**Found by** an independent test of the clients' fixes.

**Cause.** At its end, the command moved the hold past all that had left the pipe.

**Fix.** With `--until`, the hold stays at `--after`. That is the only position which the job is known to have saved.

**Test.** `a_run_that_ends_at_a_version_holds_what_it_has_printed_and_refuses_a_later_start`.

**Cost.** The logs keep one more run's changes, unless the job moves the hold itself.
