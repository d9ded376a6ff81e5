# check-trusts-open-snapshot

**As it stands:** fixed. `check` passed a snapshot whose journal or checkpoints were damaged, if it had been read in the last 30 s.

**Found by** an independent test of the operator's tools, which damaged three copies in turn. 35 s later no row could be read.

**Cause.** Reading back used the open engine, which has those files in memory.

**Fix.** Each pass begins by closing the snapshot and reading its manifest, so it is opened as after a restart.

**Cost.** A reader of that copy may have to ask again.

**Test.** `check_finds_that_an_open_snapshot_would_not_open_again` failed before.
