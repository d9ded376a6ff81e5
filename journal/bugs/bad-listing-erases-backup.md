# bad-listing-erases-backup

**As it stands:** fixed. One empty listing of `manifests/` made the leader begin afresh and delete the only manifest, while `status` and `verify` saw nothing wrong.

**Found by** an independent test against an S3 server on loopback, which answered one listing with 200 and an error in its body.

**Cause.** A session took the store's word that there was no manifest, although the cluster's own progress listed versions. The S3 client also takes any XML for a listing.

**Fix.** `Progress::check_stored` compares a manifest with what the cluster knows to be stored. A session that finds less reports trouble and tries again, unless the manifest is so recent that the logs have all it lacks.
`verify`, `expire`, `backup status` and a restore of the newest version ask the same function if they have the cluster. A new backup is refused if a listing and a read disagree about the label.

**Test.** `a_backup_keeps_its_history_although_its_manifest_is_not_listed_for_a_while`, and the mutant `backup-trusts-a-listing`. Random seeds draw a store whose listings are empty half the time.

**Cost.** A store that has really gone back to an older copy, at the same URL, now stops the backup with that trouble. It used to go on after a gap.
