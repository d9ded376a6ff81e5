# atomic-replayed-after-move

**As it stands:** fixed. A chunk that overtakes a slice takes its range out of what the slice tells the manifest.

**How it showed.** In a unit test, a counter read 11 before a restart and 16 after it. It takes a heavy batch, a move away and back within about five seconds, and a restart within the next five.

**Cause.** A slice spans all keys between its first and its last, so its segment's `ahead` covered a range that it had not written to. That range was dropped and copied back, and the chunk
went to the engine first. Then the slice set the range's version in the manifest back to its own, and a restart replayed mutations that the rows already had.

**Fix.** `take_over_drops` takes the range out of `ahead` as well as `dropped`. `Manifest::advance` asserts that a slice never takes a version back.

**Tests.** `a_range_that_returns_before_its_slice_is_written_counts_each_addition_once`, which failed before, and the mutant `shards-slice-outlives-recopy`.
The simulator missed it because it needs three rare things within seconds. With the assertion it needs no restart to show.

**Cost.** None.

**Second reader.** Played `additions_count_once_while_their_shards_move_to_a_server_that_lags` on 40 seeds. Nothing was found.
