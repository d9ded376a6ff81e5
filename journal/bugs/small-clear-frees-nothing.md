# small-clear-frees-nothing

**As it stands:** fixed. A store keeps no more garbage than its disk has room above the reserve.

**How it showed.** Each disk lacked 8 MiB. 28 of 200 MiB were cleared, and commits stayed refused.

**Cause.** Victims were chosen only while garbage was over 22% of the live data, however full the disk was. And nothing made RocksDB compact a cleared range of small rows.

**Fix.** `choose_victims` also takes files in which something has died, while there is more garbage than room above the reserve. Emptied files are then removed at once.
Below the reserve, the collector's thread compacts the tables that have deletions, one after another, each if what it would write fits.

**Wrong guess.** `compact_files` for every level. It does not cut its output to suit the next level, so a tombstone ended up in a table that spanned most of the store, whose compaction never fitted.

**Tests.** `a_small_clear_frees_a_full_disk_that_several_stores_share` and `a_small_clear_of_small_rows_frees_a_full_disk`, which failed before. The earlier tests cleared nine tenths.

**Cost.** A nearly full disk moves more values for each byte that it frees: at worst 63 for one.

**Found by a second reader.** Stores on one disk could [stop each other](collector-fills-disk.md).
