# reseeded-site-not-suspended

**As it stands:** open. At a site that was seeded again and took over, `force-recover` says that tenants are suspended, and does not suspend them.

**Found by** an independent test of the fix of [attach-keeps-suspension](attach-keeps-suspension.md), which caused it. A tenant whose revocation the recovery had dropped could read.

**Cause,** by reading. Seeding now clears the key of approval, and a missing key means approved. The distributor has latched `is_tied`, so it does not set the key again until it is replaced or a tenant changes.

**A fix to try.** Drop that latch, in `distributor/holds.rs`. No test shows it yet.
