# symlinked-log-is-ignored

**As it stands:** fixed. A log's file that was replaced by a symbolic link passed `check`, and the next start did not find it.

**Found by** an independent test of the last repairs, on real processes.

**How it showed.** With the segments moved and linked on three nodes, the cluster was unavailable after a restart: the logs had "come back without their data".

**Cause.** Opening a file follows links, and the folder's listing skipped them.

**Fix.** The listing has every link that does not lead to a folder. One that leads nowhere then fails to open, and does not pass for an empty log.

**Cost.** The log removes only the link. The file that it led to stays until somebody deletes it.

**Test.** `a_file_that_is_replaced_by_a_symbolic_link_to_it_is_listed` failed before.
