# backup-late-manifest

**As it stands:** fixed. A gateway that repeated an old write of the manifest after `backup stop` took commits from before the stop out of the backup, and `verify` passed.

**Found by** an independent test against an S3 server on loopback.

**Cause.** All manifests of an epoch have one name.

**Fix.** `stop` asks the leader to take a new epoch once it has stored the present, and waits for that epoch's first manifest (`job::secure`). Whichever write is repeated then, the highest epoch has the present. `verify` also compares the store with the cluster's record.
If the cluster dies instead of stopping its backup, a repeated write can still take the backup's end back by as long as it was delayed. What is listed then is exact.

**Test.** `a_secured_version_outlasts_any_write_of_a_manifest_that_is_repeated_late`.

**Cost.** `stop` takes a few more requests.

## Earlier

**As it stood:** fixed. The manifest is written by `ObjectStore::replace`, which makes one attempt. If that fails, the worker takes a new epoch, as the design always said.

**How it showed.** A store answered one write of the manifest with 504, and carried it out after `backup stop`. The restore then lacked a commit from before the `stop`.

**Cause.** The S3 client retried inside `put`. So the worker never saw the failure, and went on writing the name that the first attempt could still overwrite.

**Not chosen.** A new name for each manifest would also withstand a gateway that itself repeats a write after it has reported success. But it needs a delete every second, and readers would race with those deletes.

**Test.** `a_write_of_the_manifest_that_may_still_land_is_a_failure`, against a server on loopback. The simulator missed it because its bucket had no client that retries. Now its `put` does.

**Cost.** One failed write of the manifest costs a new session, and so about a second of lag. Other objects are still retried.

**Second reader.** Nothing found, by reading and in 400 seeds with a backup in each.

**Another second reader** ran real nodes against an S3 server on loopback that failed 37 writes of the manifest and 43 other writes or deletes, by 504 or by hanging up, and carried each out up to 20 s later.
Meanwhile the worker was killed 15 times, and `expire` ran or was killed 43 times. 54 restores were exact, and so was the last, after `stop` and the last late write.
Reading led to [expire-between-workers](expire-between-workers.md).
