# new-client-misses-failover

**As it stands:** fixed. A new client never found the new primary, if the old one had come back from a power cut without a controller.

**Found by** an independent test of the fixes of backups and histories.

**Cause.** It did not believe a first view of [a run](../runs.md) that no controller had confirmed, and only a view names the other site.

**Fix.** It watches the other site that such a view names. At first it believed the whole view, which [stranded clients](stray-view-strands-client.md).

**Test.** `a_new_client_follows_a_failover_from_a_primary_that_has_not_recovered_from_its_second_power_cut`.
