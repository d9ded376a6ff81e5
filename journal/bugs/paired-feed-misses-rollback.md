# paired-feed-misses-rollback

**As it stands:** fixed. In a cluster that had ever had a standby, a feed went on from a position of a lost history.

**Found by** an independent test of the standby, on real processes.

**How it showed.** After all disks had gone back, a reader kept an undone commit and missed a new one.

**Cause.** So that a position is good at both sites, it named their shared history in place of a generation.

**Fix.** It also names the site that gave it, and that site's generation. The same site compares that too. Positions that were saved without it are accepted as before.

**Test.** `a_primary_whose_disks_went_back_is_found_out_although_it_uses_the_standbys_very_version`.

**Cost.** Such a position has 16 more digits, and the last release cannot parse it. One from the other site is not checked against a rollback.
