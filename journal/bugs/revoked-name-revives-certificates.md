# revoked-name-revives-certificates

**As it stands:** fixed. Setting a revoked name again revived all its certificates, leaked ones too.

**Found by** a review of tenants. It had only a note in the guide.

**Fix.** A revocation leaves a mark, and the one function that writes a record refuses a marked name. `--reinstate` removes the mark. Names that 252a0406 revoked have none.

**After a restore** the marks were missing. The backup's table now has them, in version 2 of its format, once the cluster is finalized. A restore of all keys marks each such name that the cluster does not use.

**Tests.** `a_revoked_name_gets_rights_again_only_if_it_is_reinstated`, and `a_whole_restore_brings_the_tenants_to_a_new_cluster`, which failed without the marks.
