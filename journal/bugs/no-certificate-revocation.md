# no-certificate-revocation

**As it stands:** open. A leaked certificate of a client, an operator or a node works until it expires or the authority is changed.

**Found by** reading: [the design](../security.md) left revocation out.

**Cause.** Nodes keep no list of revoked certificates. Only a tenant can be revoked, by its name.

**Test.** `a_cluster_and_its_client_change_authority_without_a_restart` checks the way out. No fix has been tried.
