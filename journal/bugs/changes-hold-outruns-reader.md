# changes-hold-outruns-reader

**As it stands:** fixed. The hold of `changes --hold` went on while its reader hung behind a pipe.

**Found by** an independent test of suspected bugs.

**How it showed.** After a minute, the position that the reader had saved got `TooFarBehind`.

**Cause.** The hold followed what was printed, and a pipe takes 14 minutes of a quiet feed.

**Fix.** The command asks the kernel how much of its output is unread. The hold moves to a position once the reader has taken it and come back for more (`cli/src/commands/changes/output.rs`).
At `--until` it moves to the end if the reader takes everything within 5 s, or a job that runs every 40 minutes would have its hold broken.

**Test.** `a_hold_keeps_what_its_reader_has_not_got_while_it_hangs_and_when_it_is_restarted`.

**Cost.** The hold trails by two seconds more.

No writer can see past a file, a second pipe, or a reader that reads ahead. Such a reader moves the hold itself, as the guide says.
