# restore-ignores-write-off

**As it stands:** fixed. A restore fails, and names the keys, if some of them were written off while it wrote.

**Cause.** There were two faults, of which the first hid the second. The restore's lock refused the clear with which a new owner starts a shard empty, so the write-off waited and the shard had no copy.
And the restore's progress is in the system keys, which survive the loss of another shard. So it would go on, and report success without the rows that it had written there.

**Test.** The story `a_restore_fails_if_rows_that_it_has_written_are_written_off`.
