# check-blames-young-snapshot

**As it stands:** fixed. `check` blamed the nodes or their disks for a snapshot that they had not saved yet.

**Found by** an independent test of the fixes for standbys, on real processes.

**How it showed.** A snapshot was made at a standby a second before its primary was lost. `check` said of each node that it "does not answer, or its disk fails".

**Cause.** A snapshot is saved once its version has left the window, and a stalled standby's versions stand still. `check` had no words for that answer.

**Fix.** It says that the node has yet to save its copy. It still fails, since it has not read that copy back.

**Test.** `check_says_that_a_stalled_standby_has_yet_to_save_a_snapshot`.
