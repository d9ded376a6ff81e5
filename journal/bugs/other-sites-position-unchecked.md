# other-sites-position-unchecked

**As it stands:** open. A feed's position from the other site is not checked against a rollback of all disks.

**Found by** reading, in the fix of [paired-feed-misses-rollback](paired-feed-misses-rollback.md).

**Cause.** A position names the generation of the site that gave it. To name the one that committed it, a standby would have to keep the source of every version. That has not been tried.

**Test.** `a_primary_whose_disks_went_back_refuses_a_lost_position_that_its_standby_gave` is expected to fail.
