# standby-commit-misses-conflict

**As it stands:** fixed. A standby took a commit that had only conflict ranges, although a key that it read had changed.

**Found by** an independent test of the standby, on real processes.

**How it showed.** The commit succeeded. No row was written.

**Cause.** A standby's resolvers never see mirrored writes, and its proxies looked only at mutations.

**Fix.** Any conflict range over the applications' keys needs the primary, as a mutation there does.

**Test.** `a_standby_takes_no_commit_that_has_only_conflict_ranges`.

**Cost.** None.
