# worker-needs-delete

**As it stands:** fixed. Nodes need only list, read and write.

**How it showed.** With credentials that cannot delete, `start` succeeded, and the backup then stayed in trouble.

**Cause.** A session deleted older manifests and its marks of unconfirmed snapshots, and ended at any error.

**Fix.** Older manifests are left for `expire`. Ignoring the failure for marks would have stopped all expiry, so a mark that cannot be deleted is cancelled by another, in `confirmed/`. Single deletes no longer use `DeleteObjects`, which some stores lack.

**Tests.** `a_backup_needs_neither_the_right_to_delete_nor_two_writes_of_a_name_in_a_second`.
