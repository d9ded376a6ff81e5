# gateway-404-cuts-restore

**As it stands:** fixed. A gateway that answered 404 for three seconds cut a restore short, with its keys locked.

**Found by** an independent test against an S3 server on loopback.

**Cause.** Any 404 counted as a missing file, and a missing file ends a restore.

**Fix.** A file counts as missing only if two reads fail to find it while the backup's label is found. Otherwise the store is down, and the restore waits.

**Test.** `a_restore_outlasts_a_gateway_that_denies_every_object`. Random seeds draw such a gateway.

**Cost.** Three more requests for a file that is really missing.
