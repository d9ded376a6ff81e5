# over-size-cannot-clear

**As it stands:** fixed. A tenant over its size could not clear for minutes after a large commit.

**Found by** an independent test of tenants.

**Cause.** The trickle charges a commit after it has passed, and every commit waited for that debt.

**Fix.** Commits of up to 4 KiB wait only for each other. They add to the debt of the large ones, so the average stays.

**Test.** `a_tenant_over_its_size_clears_at_once_after_a_large_commit`.
