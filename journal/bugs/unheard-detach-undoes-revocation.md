# unheard-detach-undoes-revocation

**As it stands:** partly fixed. Without a witness, a standby that neither the command nor the primary reaches from its detachment on keeps the tenants' old rights. It serves them in local reads, and in full after a plain `failover`.

**Found by** an independent test of changes of site, on real processes.

**How it showed.** The link between the sites was cut, the standby was detached, and a tenant was revoked. The primary was lost, and after `failover --yes` that tenant wrote again.

**Cause.** `detach` suspended the standby's tenants by a commit, which that site can make only while it follows. It did not try if the primary's own table was empty. A standby that heard later of its detachment did nothing about it.

**Fix.** One function, `suspend_as_detached`, goes by the standby's table, and stops that site if it cannot commit otherwise. The command calls it, and so does the standby's controller once it sees the primary's record. `detach` says so if it has not succeeded.

**Cost.** With tenants, such a `detach` takes about five seconds more. The stopped site then fails over only with `--force`, and attaching it again makes the primary's versions leap. A site whose upgrade is not finalized cannot stop.

**Why the rest stays.** A standby that has heard nothing is in the same state whether its primary was lost at once, or first detached it and revoked a tenant. So whatever it does in one case it does in the other, and to suspend tenants at every failover would lock them out when they need it most.
So the primary refuses to confirm: it keeps a record of such a site (`client/src/admin/standby/unsuspended.rs`). Each later `tenant revoke`, `set` and `confirm` tries to suspend it, and fails if it cannot, until `standby forget-detached`.
A witness tells the two cases apart. Without one, the operator vouches for it at `failover`.

**Two ways to lose that record** are fixed. With either, a later `tenant revoke` reported success.

- It was written only after the detachment, which forgets the site's addresses. So a command that was interrupted left none, even if it was given again. It is now written before too, and is passed over while that site is still attached.
  A primary that cannot commit until it is detached still writes it only afterwards. If it waited for a witness, that bars the other site's failover, but not its local reads.
- It was not mirrored, so a later standby that took over knew nothing of it. It is now among the mirrored keys, which costs seeding one more page. A site drops a record that names itself.

**Test.** `a_standby_that_gets_nothing_is_suspended_by_the_command_that_detaches_it` and `a_standby_that_hears_later_of_its_detachment_suspends_its_tenants` failed before. The mutant is `tenant-outlives-detachment`.
For the record there are `a_primary_remembers_a_site_that_was_detached_out_of_reach_until_it_has_suspended_it` and `tenant-detached-site-forgotten`.
The two ways have `a_primary_remembers_a_detached_site_although_the_command_is_interrupted` and `a_later_standby_that_takes_over_remembers_a_site_that_was_detached_out_of_reach`, which fail without their fixes.
`a_standby_that_never_heard_of_its_detachment_undoes_no_revocation` is expected to fail.
