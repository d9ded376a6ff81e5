# snapshot-saved-while-erased

**As it stands:** fixed. A node kept a snapshot that had ended, until it restarted, if its store saved it again while it was erased.

**Found by** the simulator: `--wide --seed 910200539` at f7c7f3d5. It is a sibling of [snapshot-not-erased](snapshot-not-erased.md).

**Cause.** A store that replays the logs comes to the snapshot again, and saves it. The node forgot a snapshot only when the disk had reported the erasure, so it also forgot a copy that had been saved meanwhile.

**Fix.** It forgets the snapshot before it erases it, and remembers it again if that fails.

**Test.** `a_snapshot_that_is_saved_again_while_it_is_erased_is_erased_again` failed before on ten seeds of ten. The wide seed passed with the fix alone.
