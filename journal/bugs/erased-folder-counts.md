# erased-folder-counts

**As it stands:** partly fixed. A running node whose folder had been emptied or moved still counted as a copy, so three in turn left no row after a power cut. One that has lost single files still does.

**Found by** an independent test of the operator's tools, with `rm -rf` on running nodes. `status`, `/ready` and `check` passed after each.

**Cause.** The registers, the log and the test of the disk wrote through descriptors of files that had no name.

**Fix.** The test of the disk, every three seconds, also looks whether its path still leads to its file. If not, the node stops and says why. Its next start judges what is left.
The first fix counted the file's links, and an independent test of it showed that a moved folder passed.

**Left.** A slip that spares that file, such as `rm log-*`, is not noticed until the next start. The log and the registers would have to look for their own files.

**Test.** `a_node_whose_folder_is_emptied_or_moved_while_it_runs_stops_and_says_so`. Its first case was seen to fail before.
