# standby-failback-applies-twice

**As it stands:** fixed. A forced return to an old primary revived a dropped commit, which its client then made again.

**Found by** a review of the standby, by reading. An independent test then showed it on real processes.

**How it showed.** One `add 1` left 2.

**Cause.** "Not committed" was true of the history that the client asked, and the operator went back to another.

**Fix.** A transaction remembers the failovers that may have dropped its attempts. If one of them no longer stands, it ends with `CommitUnresolved`. To refuse the return was rejected, since that site may be the only copy.

**Test.** `a_forced_return_to_a_replaced_primary_applies_no_retried_commit_twice`.

**Cost.** An application that retries in a new transaction is not covered. The forced return drops all that it did at the other site.
