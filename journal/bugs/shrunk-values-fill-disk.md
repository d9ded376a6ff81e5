# shrunk-values-fill-disk

**As it stands:** fixed. A store that is short of room measures the garbage that its paged-out partitions hide, and collects it.

**Found by** an independent test of storage, on 252a0406. Values of 100 kB were replaced by short ones, and commits then stayed refused on disks that were half garbage.

**Cause.** A write to a paged-out partition reads nothing, so the old value counts as live until a merge. Merges guess that garbage from the size of the new rows, and the last resort on a full disk looked only for deletes.

**Fix.** With under twice the reserve free and no victim in sight, the collector takes a census (`engine/src/native/census.rs`). It reads all partitions and notes what each file still has that is needed, whatever has hidden the rest.
The figure only chooses victims. A file still goes only after a lap has moved all that the index has there.

**An option that lost.** To merge every changed partition is one line. But each merge leaves garbage of its own, so a large index would use up the reserve before any file was worth collecting.

**Cost.** While a disk is short, the index is read once after each opening, and again whenever enough rows have changed to hide 3% of the data. On a disk with room, such garbage still waits for a merge.

**Test.** `a_full_disk_is_freed_of_large_values_that_small_ones_have_replaced` had 46 MB of files for 20 MB of rows.
The first reproducer now passes, and ends with 193 MiB of data in at most 193 MiB of files.
