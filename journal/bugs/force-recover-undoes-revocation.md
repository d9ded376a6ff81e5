# force-recover-undoes-revocation

**As it stands:** fixed. A forced recovery that dropped a revocation gave the tenant its rights back.

**Found by** a reading of the guide against the promises.

**Cause.** The table of tenants is data like any other, and nothing that is left need know of the dropped commit.

**Fix.** A system key names the last forced recovery under which the table was approved. While that is not the present one, nodes refuse all tenants. `tenant resume` approves it. Each change of a tenant writes the key if it is missing, and so does the distributor, for a table from an earlier release, a restore or the other site.

**Option that lost.** To confirm a revocation only once every store has it on disk. That does not cover disks that were put back, or `history choose`.

**Cost.** One more command after a forced recovery. Nodes of protocol 11 suspend nobody.

**Test.** `a_revocation_that_a_forced_recovery_drops_gives_no_rights_back` failed before.
