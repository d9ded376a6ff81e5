# revoked-name-revives-certificates

**As it stands:** partly fixed. Setting a revoked name again revived all its certificates, leaked ones too.

**Found by** a review of tenants. It had only a note in the guide.

**Fix.** A revocation leaves a mark, and the one function that writes a record refuses a marked name. `--reinstate` removes the mark. Names that 252a0406 revoked have none, and a backup does not carry the marks.

**Test.** `a_revoked_name_gets_rights_again_only_if_it_is_reinstated`.
