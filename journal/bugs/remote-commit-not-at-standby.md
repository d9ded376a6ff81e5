# remote-commit-not-at-standby

**As it stands:** fixed. After the primary's disks had gone back, the standby's higher version passed for progress, and a commit was said to be at both sites.

It has the finder, the cause and the fix of [standby-misses-disk-rollback](standby-misses-disk-rollback.md).

**Test.** `a_primary_whose_disks_went_back_is_found_out_although_it_uses_the_standbys_very_version`.
