# flapping-node-blocks-new-coordinators

**As it stands:** fixed. While some node restarted more often than once a second, a dead coordinator was not replaced, and one with a new disk got no whole vote. Nothing was lost, but the margin stayed smaller.

**Found by** an independent test of the core, on real processes. With a second between starts, as under the systemd unit, it did not show.

**Cause.** The controller appointed coordinators only after a second in which no node came or went, and that wait had no limit. A recovery that only places the roles better had the same wait.

**Fix.** Both waits end after ten seconds (`Roster::has_settled`). A spare is then appointed only if it has been up for a second.

**Cost.** A cluster that keeps growing for over ten seconds may change its coordinators or roles before the last node has come.

**Test.** `a_dead_coordinator_is_replaced_while_a_spare_keeps_restarting`.
