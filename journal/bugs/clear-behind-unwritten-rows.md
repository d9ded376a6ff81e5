# clear-behind-unwritten-rows

**As it stands:** open. It is what is left of [load-passes-reserve](load-passes-reserve.md).

**How it shows.** Something other than Ledgerline takes the room that storage needed for commits which were already admitted. Storage then reports a full disk, and a clear does not help, even one of those very rows.
Nothing is lost. It goes on once space is freed, or nodes are added to which its shards can move.

**Cause.** The persister writes segments in order, and tries the oldest for ever. The clear is in a later one.

**What is left to try.** A persister that is stuck could merge its unwritten segments, so that a later clear cancels earlier rows. The manifest's slices and copies rely on the order of segments, so that needs care. It has not been tried.

**Test.** The story `a_clear_frees_storage_that_has_no_room_for_the_rows_before_it`, which is expected to fail.
