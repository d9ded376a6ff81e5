# switchover-forgets-forced-recovery

**As it stands:** fixed. After `force-recover` and a later switchover, a sync cursor from the dropped history was accepted.

**Found by** an independent test of the clients' fixes.

**Cause.** The check went by the founding's branches, which the sites do not share.

**Fix.** A primary's distributor writes a notice for each gap in the versions, before it trims any log (`distributor/gaps.rs`). Notices are mirrored, and tenants and the C API can read them.
Such a notice has an empty range, so clients of protocol 11 pass over it.

**Test.** `the_other_site_refuses_a_cursor_that_a_forced_recovery_has_dropped`, and the mutant `gap-not-recorded`.

**Cost.** A row of about 65 bytes for each power cut, failover and forced recovery, which each client that syncs or queries reads once.

**Limit.** A standby that takes over between the leap and its notice, which is among the new generation's first commits, does not learn of that gap.
