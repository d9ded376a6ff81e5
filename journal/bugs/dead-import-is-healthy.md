# dead-import-is-healthy

**As it stands:** fixed. While a dead import locked keys, reads of them timed out, but the cluster was "Healthy", `status --wait` succeeded, and no metric showed it.

**Found by** killing `import`, as a new user might.

**Cause.** Health did not look at the locks. Only the last line of `status` told of the import.

**Fix.** A cluster is not healthy while any range is locked. The metric `ledgerline_cluster_locked_ranges` counts them, and `LedgerlineKeysLocked` fires after ten minutes.

**Not taken.** To tell a dead import from a slow one takes a lease, and applications are locked out either way. To call the cluster unavailable would page for every restore of one user's keys.

**Cost.** `status --wait` also waits for a running restore, and a long one sets off the alert.

**Test.** `a_cluster_is_not_healthy_while_a_dead_import_locks_keys` failed before.
