# low-rate-scan-stalls-tenant

**As it stands:** fixed. At 300 kB a second, one reply of a snapshot's scan held up its tenant's transactions for over four seconds.

**Found by** the first form of the story of [rate-expires-snapshot](rate-expires-snapshot.md).

**Cause.** A reply's size did not depend on the rate, so one alone was a debt of seconds.

**Fix.** Where a scan is confined to its tenant's rights, its reply is limited to a quarter of a second at the rate. One row can still be larger.

**Test.** `a_tenants_transactions_begin_while_it_scans_a_snapshot_at_its_rate` has that rate again, and failed without the fix.
