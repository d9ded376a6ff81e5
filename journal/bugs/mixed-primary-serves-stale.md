# mixed-primary-serves-stale

**As it stands:** fixed. A half-upgraded primary gave stale reads after a failover that its witness had allowed.

**Found by** an independent test of the standby's fixes, in an upgrade from 252a0406.

**Cause.** A new proxy took an old sequencer's limit for a confirmation, and no longer held reads to that limit.

**Fix.** Until the upgrade is finalized, nothing is confirmed beyond the limit.

**Test.** Only its reproducer, which needs both builds.
