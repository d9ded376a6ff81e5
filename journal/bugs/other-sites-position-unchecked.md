# other-sites-position-unchecked

**As it stands:** fixed. A feed's position from the other site was not checked against a rollback of all disks.

**Found by** reading, in the fix of [paired-feed-misses-rollback](paired-feed-misses-rollback.md).

**Cause.** A position names the generation of the site that gave it.

**Fix.** A primary [leaps over the versions that its disks may have lost](cursor-survives-disk-rollback.md), so it refuses them whichever site gave the position.

**Test.** `a_primary_whose_disks_went_back_refuses_a_lost_position_that_its_standby_gave`, which failed before that change.
