# backup-manifest-rollback

**As it stands:** open. An old manifest that is put back is noticed only with the backup's own cluster.

**Found by** reading.

**Why it stays.** Whoever can put it back can delete the later files too. The store then has just the bytes that it once had, so nothing in it can tell. `restore` and `verify` print the time of the newest version.

**Test.** `an_old_manifest_that_is_put_back_is_noticed_without_the_cluster` is expected to fail.
