# linked-segment-needs-room

**As it stands:** fixed. With under 64 MiB free, a log whose segments had second hard links could not reuse them, and writes stopped.

**Found by** an independent test of the last repairs, on real processes. It came with the fix of [moved-back-log-loses-commits](moved-back-log-loses-commits.md), and needs a `--disk-reserve` far below the default.

**Cause.** A spent segment with another name was copied before it was reused, which wants twice its size. That was to keep one file from passing for two segments, if the other name came back.

**Fix.** The copy is deleted, since two names do no harm. Checksums are salted by the name, so the old name shows only frames that are truly its own, and spent.
The log never reuses a segment that it has found at its start. It removes it, which leaves a file with another link whole.

**Test.** `a_file_with_a_second_link_is_renamed_without_room_for_a_copy` failed before. `a_file_that_is_moved_away_and_back_has_every_write` has the removal.
