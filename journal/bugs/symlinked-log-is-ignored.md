# symlinked-log-is-ignored

**As it stands:** open. A log's file that is replaced by a symbolic link passes `check`, and the next start does not find it.

**Found by** an independent test of the last repairs, on real processes.

**How it shows.** With the segments moved and linked on three nodes, the cluster is unavailable after a restart: the logs have "come back without their data". The moved files still exist. Moving them back was not tried.

**Cause.** `OpenFile::is_at` follows links, and the folder's listing skips them.

No fix has been tried, and no test in the suite shows it.
