# salvage-revives-deleted-rows

**As it stands:** open. `salvage load` brings back rows that were deleted after their store was last written.

**Found by** reading. The runbook and `--help` say so.

**Cause.** `load` writes each row whose key has no value now. A key that an application has cleared looks like one that the write-off has emptied.

**What can be fixed.** A clear from before the write-off, which only the lost stores had, has left no trace, so no system can honour it. A clear after the write-off could be honoured, if the shard's new owners kept a record of clears until all stores that are set aside are discarded.

That needs a new stored format, and has not been tried. No test shows it.
