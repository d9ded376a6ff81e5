# backup-manifest-rollback

**As it stands:** open. An old manifest that is put back is noticed only with the backup's own cluster.

**Found by** reading.

**Why it has no fix.** Whoever can put it back can delete the later files too. The store then has just the bytes that it would have if the cluster had been destroyed at that moment, and that backup must restore. So no reader of the store alone can refuse it, whatever is signed.
Later files that are left prove nothing either: a leader that dies leaves files that no manifest lists. `restore` and `verify` print the time of the newest version.

**Test.** `an_old_manifest_that_is_put_back_is_noticed_without_the_cluster` is expected to fail.
