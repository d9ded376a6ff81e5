# tenants-snapshot-sync-too-old

**As it stands:** fixed. A tenant's sync at its own unnamed snapshot failed with `TooOld`.

**Found by** an independent test of the clients, on real processes.

**Cause.** A sync reads the marks of `destroy` and the notices of restores in a second transaction, which had only the version. It looked for the snapshot in the list, where a tenant is shown no unnamed ones.

**Fix.** `Transaction::beside` passes the snapshot on.

**Test.** `a_tenant_syncs_at_its_own_snapshot_once_that_has_left_the_window`.
