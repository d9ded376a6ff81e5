# standby-misses-disk-rollback

**As it stands:** fixed. After all the primary's disks had gone back, a standby could follow on, and mix two histories.

**Found by** a review of the standby, by reading. An independent test then showed it on real processes.

**How it showed.** The standby had a row of the lost history, and a later one of the new.

**Cause.** The standby's position and progress were bare versions, which the primary uses again.

**Fix.** Each shipped batch names the primary's generation, and the standby stores that with it. A shipment names the generation that it follows, and progress counts only at a primary that has that generation at that version.

**Test.** `a_primary_whose_disks_went_back_is_found_out_although_it_uses_the_standbys_very_version`.

**Cost.** A standby reads one key before it follows, after each recovery. A batch is about twelve bytes longer.
