# rate-expires-snapshot

**As it stands:** fixed. A tenant's long scan stopped all its transactions, and ended its own snapshot.

**Found by** an independent test of tenants.

**Cause.** Reads pass at a higher debt than read versions do, so that transactions can finish. A snapshot's reader needs no read version, so it kept the debt above that. Its lease's renewal waited for one.

**Fix.** A snapshot's reads pass at the debt of a read version, in a line of their own.

**Test.** `a_tenants_transactions_begin_while_it_scans_a_snapshot_at_its_rate`.
