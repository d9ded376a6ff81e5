# revoked-rights-outlive-cut-off

**As it stands:** fixed. A node that was cut off went on serving a revoked tenant.

**Found by** a review of tenants. It had only a note in the guide.

**Cause.** A node that could not read the table of tenants kept the one that it had.

**Fix.** A node serves tenants for 1.9 s from the start of its last read of the table. Each request is held against that, so a node that wakes from a freeze answers none. `tenant revoke`, `confirm`, and `set` of an existing tenant wait that long too. That covers a node which the cluster has forgotten, and which they therefore do not ask: an independent test saw such a false confirmation once. The lease rests on the rate of a clock, so the commands still fail if a known node does not confirm.

**Cost.** An outage of the pipeline or of the system keys that lasts over about 1.7 s closes all tenants' connections. Nodes poll four times a second, where it was twice. Those commands take two seconds.

**Test.** `a_node_that_is_cut_off_serves_a_revoked_tenant_for_under_two_seconds`.

**A bug of the fix,** found by an independent test of it: with round trips of 450 ms no tenant could commit, since the lease lapsed between one read of the table and the end of the next. Reads now overlap, so one may take 1.6 s. Its test is `a_tenant_stays_connected_to_a_node_whose_links_are_slow`.
