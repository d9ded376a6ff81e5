# forced-failover-undoes-revocation

**As it stands:** fixed. `failover --force` gave a tenant back the rights whose revocation had been confirmed.

**Found by** an independent reading of the tenants' fixes, and shown in the simulator. An independent test of tenants then showed on real processes that a plain failover after `detach` did the same, that a new standby lifted a suspension, and that a reseeded one kept its own.

**How it showed.** A tenant was revoked after its standby had been detached or replaced. After a forced failover to that site, it read again.

**Cause.** Only a forced recovery suspended the tenants. And a suspension is each site's own, so a new standby would have served by a suspended table.

**Fix.** A forced failover at a site that has tenants first stops that site, commits the suspension there, and only then makes it the primary. `detach` suspends the standby's tenants while that still follows. `attach` refuses a primary whose tenants are suspended, and seeding ends the standby's own suspension.

**What is left.** Without a witness, a standby that was out of reach when it was detached cannot tell that it was, and `failover` needs no `--force` there once the old primary is silent. The command says that the operator vouches for that too, and `tenant revoke` says that such a site keeps the old rights. That is [unheard-detach-undoes-revocation](unheard-detach-undoes-revocation.md). A site whose upgrade is not finalized suspends nobody.

**Cost.** Such a failover takes one more recovery, and then `tenant resume`. With tenants, `detach` waits up to four seconds for the standby.

**Test.** `a_forced_failover_at_a_detached_standby_undoes_no_revocation`, `a_forced_return_to_a_replaced_primary_undoes_no_revocation` and `a_suspended_table_is_not_seeded_and_seeding_ends_a_standbys_own_suspension` failed before. `a_standby_serves_no_tenant_once_it_is_detached` was not run without the fix. The mutant is `tenant-outlives-forced-failover`.
