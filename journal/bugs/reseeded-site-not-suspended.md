# reseeded-site-not-suspended

**As it stands:** fixed. At a site that was seeded again and took over, `force-recover` said that tenants were suspended, and did not suspend them.

**Found by** an independent test of the fix of [attach-keeps-suspension](attach-keeps-suspension.md), which caused it. A tenant whose revocation the recovery had dropped could read.

**Cause.** Seeding clears the key of approval, and a missing key means approved. The distributor set that key only once in its life.

**Fix.** It looks at the key with each review of the holds, which is at least once a second.

**Cost.** A cluster with tenants makes one more small read a second, as one without them did already.

**Test.** `a_site_that_is_seeded_again_ties_its_tenants_to_its_history` failed before. It looks at the key, and forces no recovery.
