# expire-deletes-others

**As it stands:** fixed. `start` refuses a place that has anything but a lone `backup` object. `expire` and the worker see only objects directly in their folders, whose whole name has the backup's form.

**How it showed.** `expire --keep 14d` deleted `logs/2026-12-31.log` and `pages/errors/404-not-found.html`, and destroyed another cluster's backup in `logs/`.

**Cause.** `Repository::claim` looked only in `manifests/` and `ranges/`. Listings are recursive, and any name that began with a number and a dash counted as ours.
The same rule let a stranger's file in `expired/` or `manifests/` pass for a mark or a manifest.

**Test.** `a_backup_takes_only_an_empty_place_and_expires_only_its_own_files`. No earlier test had anything else in a backup's place.

**Cost.** A place that is not empty is now refused, as the guide always said.

**Found by a second reader.** The fix refused the root of an empty volume to anybody but the superuser, since listing it failed in `lost+found`. 3cd6cf4 took such a place.
A listing now stays out of that folder. Test: `a_listing_stays_out_of_the_lost_and_found_of_a_file_system`. A bucket's prefix with a folder marker was taken, as it should be.
