# failover-drops-stopped-sites-commits

**As it stands:** fixed. A switchover was left half done, and the old primary was stopped with `detach --force`. A plain `failover` at the standby then dropped the last commits, though both sites answered.

**Found by** an independent test of changes of site, on real processes.

**Cause.** The command knew that a site which has handed over has the last commits, but not once it had stopped.

**Fix.** Without `--force`, a standby does not replace a stopped site of a later epoch. The refusal says to fail over there. That missed two cases, and [one rule for all](stop-after-second-handover.md) has replaced it.

**Test.** `a_failover_drops_nothing_of_a_site_that_was_stopped_after_it_had_handed_over` failed before.
