# erased-folder-counts

**As it stands:** fixed. A running node whose folder had been emptied or moved still counted as a copy, so three in turn left no row after a power cut. So did one that had lost single files, as by `rm log-*`.

**Found by** an independent test of the operator's tools, with `rm -rf` on running nodes. `status`, `/ready` and `check` passed after each.

**Cause.** The registers, the log and the test of the disk wrote through descriptors of files that had no name.

**Fix.** The test of the disk, every three seconds, also looks whether its path still leads to its file. If not, the node stops and says why. Its next start judges what is left.
The first fix counted the file's links, and an independent test of it showed that a moved folder passed.

**Single files.** The first plan was to stop the node for those too. But `rm log-*` is what a script that cleans up would run on all machines at once. The nodes' descriptors then have the only copies of the last commits, and stopping would destroy them.
So the folder knows its open files by name, and each test of the disk copies any that has gone back under its name (`Disk::put_back_files`). If there is no room, the test fails, and `status` does not count the node.
That fix had [faults of its own](moved-back-log-loses-commits.md).

**Cost.** One `stat` of each open file every three seconds. Writes to a file wait while it is copied.

**Left.** A crash within those three seconds finds the files gone. A register or an identity that rots in place is not read until the next start, at which that node counts as an old or empty disk.

**Tests.** `a_node_whose_folder_is_emptied_or_moved_while_it_runs_stops_and_says_so`, whose first case was seen to fail before. `logs_and_registers_that_are_deleted_under_running_nodes_are_put_back` fails with the programs of 252a0406. `only_open_files_are_put_back_and_later_writes_reach_them`.
