# erased-folder-counts

**As it stands:** fixed. A running node whose folder had been emptied still counted as a copy, so three in turn left no row after a power cut.

**Found by** an independent test of the operator's tools, with `rm -rf` on running nodes. `status`, `/ready` and `check` passed after each.

**Cause.** The registers, the log and the test of the disk wrote through descriptors of files that had no name.

**Fix.** The test of the disk, every three seconds, also looks whether its file still has a name. If not, the node stops and says why. Its next start judges what is left.

**Limit.** A slip that deletes single files and spares that one is not noticed until the next start.

**Test.** `a_node_whose_folder_is_emptied_while_it_runs_stops_and_says_so` failed before.
