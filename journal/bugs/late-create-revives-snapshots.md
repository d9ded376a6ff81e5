# late-create-revives-snapshots

**As it stands:** fixed. A node that woke from a pause made snapshots again that had been read and deleted.

**Found by** an independent test of clients and layers.

**How it showed.** Six unnamed snapshots had no reader, so the next long transaction failed with 2011.

**Cause.** The nonce guards a repeated `Create` only while the record exists.

**Fix.** `Create` is fenced as in [late-release-removes-new-hold](late-release-removes-new-hold.md). `Renew` and `Delete` name one snapshot, and need no fence.

**Test.** `a_late_request_revives_no_snapshot`.

**Cost.** Clients that take snapshots at the same moment conflict, and ask again.
