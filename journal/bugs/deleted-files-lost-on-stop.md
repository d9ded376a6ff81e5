# deleted-files-lost-on-stop

**As it stands:** partly fixed. Files that are deleted under a running node are lost if it crashes within three seconds, or if its whole folder is emptied.

**Found by** an independent test of [the putting back of files](erased-folder-counts.md), on real processes.

**How it shows.** After `rm LOGDIR/*` on every machine at once, each node takes its folder for erased and stops. Its descriptors had the only copies of the last commits. A crash just after `rm log-*` does the same.
A register that rots in place, and files that are exchanged within a store's folder, are noticed only at the next start.

**Cause.** A node cannot tell an emptied folder from an operator's wish to erase it, and looks only every three seconds. On three machines at once it is the loss of three disks, which is beyond P1.

**Fix.** A node that stops on SIGTERM, or restarts itself, first puts its files back. It used to lose them like one that crashes.

**Tests.** `logs_that_are_deleted_just_before_a_clean_stop_are_put_back` failed before. None demands a cure for the rest. `a_node_whose_folder_is_emptied_or_moved_while_it_runs_stops_and_says_so` has the stop.
