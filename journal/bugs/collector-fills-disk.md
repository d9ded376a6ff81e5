# collector-fills-disk

**As it stands:** fixed, and so is the rare standstill of stores that share a disk, [collectors-stop-each-other](collectors-stop-each-other.md). The collector looks at the free space before every step, and a compaction that has no room no longer hangs the store.

**How it showed.** Three storage nodes shared a disk with 149 MiB free. After a clear of 29% of the rows it had none, and all three stayed at `DISK ERROR`.

**Cause.** Victims were chosen to fit half of what was free at that moment, and stayed victims for the whole lap. But other stores and commits took the same space.

**Fix.** [`room.rs`](../../crates/engine/src/volume/room.rs). A lap with many victims stays above the reserve, and releases victims as room shrinks. One victim may use the reserve down to between a half and five sixteenths,
and only while what is left of it fits, so of the stores on one disk some one can finish. With less than that free, a step takes at most an eighth of it.

**A second way, found by the new tests.** With small rows, a compaction ran out of room, and RocksDB began no other. Twenty flushes later `flush` waited for it for ever, with no error, so no clear could
reach the store. Now the writer does that waiting, lets writes pass once a compaction has failed, and fails the one after a clear, or else the thirteenth, so that the store is opened again. Compactions are also planned to fit half of the reserve.

**Tests.** `the_collector_does_not_fill_the_disk_for_good` and `a_clear_frees_a_disk_that_has_no_room_for_a_compaction`, which failed before. The earlier tests filled a disk and then gave the room back themselves.
With real processes the case above now left 28 MiB free at the least, with a reserve of 32, and ended with 262.

**Cost.** Near a full disk, laps free less each. Tables in the upper levels are cut smaller. Neither was measured.

**Found by a second reader.** Stores that shared a full disk could still stop each other for good: `a_small_clear_frees_a_full_disk_that_several_stores_share` failed in 2 of 19 runs.
Steps were as large as the differences between the stores' limits, and each limit was drawn anew for every step. Now a store keeps its limit until its victims are gone, the highest limits are rare, and near a full disk a step moves at most a 64th of the reserve.
Smaller steps alone, with a limit for each step, made the test slow, and it still failed. Then it failed once in 234 runs, and steps of a 128th did no better. The stores agreed by chance alone, until they [took turns](collectors-stop-each-other.md).
