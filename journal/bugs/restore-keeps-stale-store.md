# restore-keeps-stale-store

**As it stands:** fixed. A worker gives its part back after five failures of the store in a row, and the backup is opened anew.

**Cause.** A worker retried through the handle that it had. A folder's handle refuses everything once the folder has been mounted again, and the leader's own node is never timed out.
So the restore stood still for ever, with its keys locked. Running the command with the URL of a copy did not reach that worker either.

**Test.** The story `a_restore_goes_on_after_its_folder_has_been_mounted_anew`.

**What is left.** While the command does the nodes' work, it keeps its handle, and must be run again.
