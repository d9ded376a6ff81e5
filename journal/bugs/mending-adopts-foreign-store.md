# mending-adopts-foreign-store

**As it stands:** fixed. A store without headers that replaced `storage/live` under a running node was given that node's header, and so was erased after a restart. No release had it.

**Found by** an independent test of the fix of [check-misses-headers](check-misses-headers.md), with another cluster's store.

**Cause.** Mending went by the path alone.

**Fix.** The header in memory is written only into a folder that this process has seen with a header. Otherwise mending fails, and so does that replica's part of `check`. **Cost.** Two `stat` calls each time.

**Left.** If the files are exchanged within the node's own folder, and both headers deleted, that looks like the loss of the headers alone.

**Test.** `a_header_is_mended_only_in_a_folder_that_has_had_one`.
