# manifest-every-second

**As it stands:** fixed. The manifest is stored when it has news, or else every third second, and never within a second of the last write's end. Every write has a SHA-256 checksum.

**How it showed.** A mock that allows one write a second to each name refused 29 of 59, and each refusal ended a session. An idle backup left 86,400 versions a day in a versioned bucket, of a manifest that would reach megabytes at 40 TB.

**Cause.** The pause ran from the start of each checkpoint, so jitter put writes less than a second apart. The manifest listed every page.

**Fix.** The same mock now refuses none of 27, and an idle backup writes 11 times in 30 s. Pages form a tree, which keeps the manifest under 100 kB at 40 TB. A new name for each write was the other option. It leaves as many objects, and without the right to delete it makes every listing longer.

**Tests.** `a_backup_needs_neither_the_right_to_delete_nor_two_writes_of_a_name_in_a_second`, `requests_name_the_buckets_own_region_and_suit_object_lock`.
