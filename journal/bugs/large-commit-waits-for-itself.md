# large-commit-waits-for-itself

**As it stands:** fixed. At a busy proxy, a tenant's commit was charged to its `--rate` before it waited for that, so one of over four seconds' worth could never pass.

**Found by** an independent reading of the tenants' limits. It was not shown on real nodes.

**Cause.** A socket thread counted the bytes as it decoded the commit. The commit then waited for its own debt, was dropped after three seconds, and was charged again at each retry.

**Fix.** A request counts when a role opens it, whichever thread has decoded it.

**Test.** `a_commit_counts_against_its_tenants_rate_only_once_it_is_opened` failed before.
