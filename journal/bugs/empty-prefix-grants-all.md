# empty-prefix-grants-all

**As it stands:** fixed. `tenant set --write ''`, as from an unset variable, granted every key.

**Found by** a review of tenants. It had only a note in the guide.

**Fix.** The command refuses an empty prefix. `--read-all` and `--write-all` ask for every key by name. In Rust, where no variable expands to nothing, the empty prefix is still how a `Tenant` says so.

**Test.** `a_tenant_is_granted_watched_and_revoked`.
