# deleted-files-lost-on-stop

**As it stands:** open. Files that are deleted under a running node are lost if it stops within three seconds, or if its whole folder is emptied.

**Found by** an independent test of [the putting back of files](erased-folder-counts.md), on real processes.

**How it shows.** After `rm LOGDIR/*` on every machine at once, each node takes its folder for erased and stops. Its descriptors had the only copies of the last commits. A crash just after `rm log-*` does the same.
A register that rots in place, and files that are exchanged within a store's folder, are noticed only at the next start.

**Cause.** A node cannot tell an emptied folder from an operator's wish to erase it, and looks only every three seconds. On three machines at once it is the loss of three disks, which is beyond P1.

**Test.** None demands a cure. `a_node_whose_folder_is_emptied_or_moved_while_it_runs_stops_and_says_so` has the stop.
