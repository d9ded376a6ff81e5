# large-write-blocks-collector

**As it stands:** fixed. A clear could leave a full disk full. A value file is closed at a quarter of `--disk-reserve` at the latest, or at 16 MiB if that is more.

**How it showed.** In three runs of `loaded` in four, a clear of a quarter of the rows freed nothing on full disks, and commits stayed refused. Nothing was lost.

**Cause.** All values of one write went to one file. Under a bulk load, nodes of 1 GiB left files of up to 46 MB, where 16 MiB is usual. With 40 to 53 MiB free, the collector had no room for what was live in one.

**Wrong guess:** that recent changes to the collector had caused it. Those left the size of files alone, and the scenario's earlier pass was probably luck.

**Options.** To part every write at the usual size would cost bulk loads more syncs, with the default reserve too, which does not need it. The collector could not free a file in parts, since it moves values in the order of their keys.

**The first fix left this,** by a review's reading. The usual size was a 128th of the store, up to 256 MiB, whatever the reserve. So with a reserve of 64 MiB, the same could happen from about 5 GiB on.
With the default, a file of 256 MiB that is three quarters live needs about 350 MiB free, where clears commit down to 128. That review found no way to lose a row.
Now the reserve bounds the usual size too, so a large store has twice as many files by default. Larger files of an earlier release stay until they are collected or purged.

**Test.** `the_files_of_a_large_store_can_be_emptied_within_its_reserve`, which checks only the size, `a_clear_frees_a_full_disk_that_one_large_write_has_filled`, and `loaded`. By their sizes, the twin's writes are parted too, under power cuts.
