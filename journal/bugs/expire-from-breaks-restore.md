# expire-from-breaks-restore

**As it stands:** open. An expiry with `--from`, or at another cluster, can delete the files of a running restore, which is then cut short with its keys locked.

**Found by** reading.

**Cause.** Only the restore's own cluster knows of it. A mark in the store would tell any expiry, but a restore may have no right to write there. That has not been tried.

**Test.** `an_expiry_that_knows_no_cluster_spares_a_running_restore` is expected to fail.
