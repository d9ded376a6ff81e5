# forced-failover-ends-feeds

**As it stands:** fixed. With any tenant, `failover --force` ended every change feed with `TooFarBehind`, also from positions that it had kept.

**Found by** an independent test of changes of site, on real processes. It came with the fix of [forced-failover-undoes-revocation](forced-failover-undoes-revocation.md).

**Cause.** The site stops before it fails over, and its logs then have empty batches in the stretch that the failover drops. A feed moved its position to one of those, and refused to go on from there.

**Fix.** A feed passes such batches without naming them. For 30 s after a standby has stopped, its open feeds likewise stay at the last shared version.

**Cost.** Those feeds report no progress for that time. If the failover comes later, they end with `TooFarBehind`.

**Test.** `feeds_go_on_through_a_forced_failover_that_suspends_tenants` failed before.
