# clone-takes-over-backup

**As it stands:** open. A clone that runs while its original is off takes over the backup, and the original's stops.

**Found by** reading, in the fix of [backup-taken-by-clone](backup-taken-by-clone.md).

**Why it stays.** Such a clone sees just what a cluster that has moved sees, and that one must go on with its backup. The two histories are never mixed, and the original reports its trouble.

**Test.** `a_clone_that_ran_while_the_original_was_off_leaves_it_its_backup` is expected to fail.
