# cancelled-long-tag-leaks-snapshot

**As it stands:** fixed. Transactions with the tag `ledgerline:long` that were cancelled during their first read left snapshots behind, until no more could be taken for a minute.

**Found by** an independent test of the clients.

**Cause.** If the future was dropped while the request was under way, nobody deleted what it made.

**Fix.** A background task makes the snapshot, and deletes it unless the caller has received it. It waits five seconds beyond a caller who has given up. After that, only the lease ends the snapshot.

**Test.** `a_snapshot_whose_taker_has_given_up_is_deleted`.
