# until-breaks-own-hold

**As it stands:** open. A run of `changes --hold --until` that outlasts `--hold-limit` fails with a broken hold.

**Found by** an independent test of the fixes for cursors and restores, on real processes.

**Cause.** Since 4205bca0 it never moves the hold. It has no test in the suite.
