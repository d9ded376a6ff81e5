# forced-flush-takes-last-room

**As it stands:** fixed. A store that was behind with its flushes when the disk became short could fill it, and then not even write a clear.

**Found by** `a_clear_frees_a_disk_that_has_no_room_for_a_compaction`, which failed about once in a hundred runs on a busy machine.

**Cause.** A write forced flushes to shorten the journal or split a partition, however little room there was. Their old runs stay until the collector has room to move their neighbours.

**Fix.** In the last quarter of the reserve, only a want of memory forces a flush, or a journal that is cheap to shorten.

**Test.** `a_write_forces_no_flush_that_would_fill_the_disk` failed without the fix.
