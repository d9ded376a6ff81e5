# new-package-ends-nodes

**As it stands:** fixed. After a package had replaced the program, all nodes exited at a `readdress`.

**Found by** an independent test of the operator's tools.

**Cause.** A node restarts by running its own path, to which the kernel adds " (deleted)" once the file is replaced.

**Fix.** It then runs `/proc/self/exe`. To run the new file would upgrade all nodes at once, in the middle of a recovery.

**Cost.** Until its next start, such a process has the short name `exe`. Its id and command line are as before.

**Test.** `nodes_restart_for_a_readdress_although_a_package_has_removed_their_program`.
