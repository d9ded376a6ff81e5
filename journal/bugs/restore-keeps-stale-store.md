# restore-keeps-stale-store

**As it stands:** fixed. While the command did a restore's work, a folder that was mounted anew stopped it, with the keys locked.

**Found by** a review of the fix for the nodes, below.

**Cause.** The command opens the store once.

**Fix.** A read goes on in a folder that has been mounted anew, if that has the same label. Writes still fail there, since it may be an older copy.

**Test.** `only_reads_go_on_in_a_backup_that_has_been_mounted_anew`.

**Cost.** None.

## Earlier

**As it stood:** fixed. A worker gives its part back after five failures of the store in a row, and the backup is opened anew.

**Cause.** A worker retried through the handle that it had. A folder's handle refuses everything once the folder has been mounted again, and the leader's own node is never timed out.
So the restore stood still for ever, with its keys locked. Running the command with the URL of a copy did not reach that worker either.

**Test.** The story `a_restore_goes_on_after_its_folder_has_been_mounted_anew`.

**What is left.** While the command does the nodes' work, it keeps its handle, and must be run again.
