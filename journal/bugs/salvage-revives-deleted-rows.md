# salvage-revives-deleted-rows

**As it stands:** partly fixed. `salvage load` brings back rows that were deleted after their store was last written, but no longer unasked.

**Found by** reading. The runbook and `--help` say so.

**Cause.** `load` writes each row whose key has no value now. A key that an application has cleared looks like one that the write-off has emptied.

**What can be fixed.** A clear from before the write-off, which only the lost stores had, has left no trace, so no system can honour it. A clear after the write-off could be honoured, if the shard's new owners kept a record of clears until all stores that are set aside are discarded.

That needs a new stored format, and has not been tried.

**Fix.** The command makes its plan, says what will come back, and needs a yes. It cannot tell when nothing would, so it always asks.

**Cost.** Scripts need `--yes`.

**Tests.** `rows_that_turn_up_after_a_write_off_can_be_printed_loaded_and_discarded` now demands the question. `a_load_leaves_a_row_that_was_cleared_after_the_write_off` is expected to fail.
