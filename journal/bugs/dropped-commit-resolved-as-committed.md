# dropped-commit-resolved-as-committed

**As it stands:** fixed. A site that had rejoined and become the primary again found a dropped commit in its old logs, and acknowledged it.

**Found by** an independent test of the standby, on real processes.

**How it showed.** A client was told "committed", and read nothing.

**Cause.** The search for an id did not ask whether the version was dropped.

**Fix.** An id at a dropped version is "not committed".

**Test.** `a_dropped_commit_is_not_resolved_as_committed_by_the_site_that_has_rejoined`.

**Cost.** None.
