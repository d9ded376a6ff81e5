# unheard-detach-undoes-revocation

**As it stands:** open. Without a witness, a standby that was out of reach when it was detached keeps the tenants' old rights. It serves them in local reads, and in full after a plain `failover`.

**Found by** an independent test of changes of site, on real processes. A standby that answers the operator, but gets nothing from the primary, counts as out of reach too.

**How it showed.** The link between the sites was cut, the standby was detached, and a tenant was revoked. The primary was lost, and after `failover --yes` that tenant wrote again.

**Cause.** `detach` suspends the standby's tenants by a commit, which that site can make only while it follows. Otherwise it does not record that it was detached, and the primary confirms revocations without it.

**Why it stays.** A standby that has heard nothing cannot tell this from an ordinary loss of its primary, and to suspend tenants at every failover would lock them out when they need it most. One that the operator reaches, or that the primary has since refused, could be stopped and suspended. That has not been tried.

**Meanwhile.** Use a witness, or `failover --force` at such a site, which suspends the tenants.

**Test.** `a_standby_that_never_heard_of_its_detachment_undoes_no_revocation` is expected to fail.
