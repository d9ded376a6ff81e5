# native-deletes-free-no-room

**As it stands:** fixed. On a disk that is short of room, deletes make the native engine rewrite their partitions.

**How it showed.** By reading, and then in tests. Deleting 20 MB of paged-out values, or a third of 20 MB of resident rows, freed no byte in 15 s.

**Cause.** Garbage is found when a partition is flushed, which later writes bring about. A full disk takes none. The rule for that case overlooked tombstones that were still in memory, and waited until half of a resident partition had gone.

**Fix.** Below twice the reserve, any tombstone counts, and so does a sixteenth of a resident partition. That costs more rewriting on such a disk, which we did not measure.

**Test.** `deleting_paged_out_rows_one_by_one_frees_a_full_disk` and `deleting_a_third_of_the_resident_rows_frees_a_full_disk` fail without the fix.
