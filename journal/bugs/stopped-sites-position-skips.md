# stopped-sites-position-skips

**As it stands:** fixed. After `detach --force` at a standby and a new `attach`, a feed at the primary accepted a position of the stopped site, and skipped the commits that this site had missed.

**Found by** an independent test of changes of site, on real processes.

**Cause.** `attach` had the primary leap just past the stopped site's version. That site went on until it followed, so both used the versions after the leap.

**Fix.** The primary leaps two years past a stopped site. All of that site's versions lie in the gap, also if the command is interrupted.

**Test.** `the_primary_refuses_all_versions_of_a_stopped_site_that_is_attached_again` failed before.
