# selector-denied-after-tenant-set

**As it stands:** fixed. After `tenant set`, a running client's selector within its rights was denied.

**Found by** an independent test of tenants.

**Cause.** A scan ends at the bound of a shard, which for a tenant is the bound of its rights. The client kept the map of its old rights.

**Fix.** A denied read looks its shard up again, and is repeated if that has other bounds.

**Cost.** A denial takes one more lookup.

**Test.** `a_running_client_uses_selectors_within_rights_that_have_changed`.
