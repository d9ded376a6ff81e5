# native-flushes-fill-the-disk

**As it stands:** fixed. Upkeep flushes nothing in the second half of the disk's reserve, where the journal may reach twice its bound.

**How it showed.** In `disk_faults.rs`, once it ran on both engines. A store with 4 MiB free was left with 120 kB, and refused a write of one byte for a minute.

**Cause.** Below the reserve, upkeep shortens the journal to make room. But that rewrites whole partitions, and their old runs stay until the collector has moved what shares their files. The flushes took the room for that. Each write then waited for a journal that could not be shortened.

**Fix.** Flushes leave half the reserve. A write still flushes there if memory is used up.

**Test.** `native::a_clear_frees_a_disk_that_has_no_room_for_a_compaction` failed without the fix.
