# check-passes-lost-snapshot

**As it stands:** fixed. `check` passed a snapshot that no node had.

**Found by** reading, in an independent test of the operator's tools.

**Cause.** It read the copies that nodes reported, and no copies gave no faults.

**Fix.** It fails if the controller has counted no sound copy of some key. As in `status`, a snapshot is first counted when it is 3 s old, and by a new controller within about a second.

**Test.** `check_fails_a_snapshot_that_no_node_has` failed before.
