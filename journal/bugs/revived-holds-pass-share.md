# revived-holds-pass-share

**As it stands:** fixed. A tenant took more than its share of holds, by moving those that had been broken.

**Found by** an independent test of the clients, on real processes.

**Cause.** Broken holds are no part of a tenant's share, and the share was checked only for a new name.

**Fix.** It is also checked when a broken hold is moved. Beyond the share, that hold stays broken.

**Test.** `a_tenant_cannot_pass_its_share_by_moving_broken_holds`.
