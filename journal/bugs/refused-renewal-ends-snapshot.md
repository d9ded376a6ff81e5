# refused-renewal-ends-snapshot

**As it stands:** fixed. One refused renewal ended an unnamed snapshot that was in use.

**Found by** an independent test of the clients, by reading.

**Cause.** `keep_lease` took an error for an empty list of snapshots, and so its own for gone.

**Fix.** It stops only when a list lacks the snapshot, and otherwise tries again.

**Test.** `an_unnamed_snapshot_outlasts_a_renewal_that_was_refused`.

**Cost.** A revoked tenant's handle asks every five seconds until it is dropped.
