# clone-takes-over-backup

**As it stands:** open. A clone that runs while its original is off takes over the backup, and the original's stops.

**Found by** reading, in the fix of [backup-taken-by-clone](backup-taken-by-clone.md).

**Why it has no fix.** Take two runs: in one the disks are moved, and in the other they are copied and the original stays off. The nodes that start have the same disks, get the same commands and find the same store. A cluster that has moved must go on with its backup, so the clone does.
To wait for an operator after `readdress` would leave every moved cluster without a backup, and would miss a clone that keeps its addresses on another network.
Nor can the original take the backup back, since to it the clone may be the history that has served since. The two histories are never mixed, and the original reports its trouble.

**Test.** `a_clone_that_ran_while_the_original_was_off_leaves_it_its_backup` is expected to fail.
