# flapping-node-blocks-new-coordinators

**As it stands:** open. While some node restarts more often than once a second, a dead coordinator is not replaced, and one with a new disk gets no whole vote. Nothing is lost, but the margin stays smaller.

**Found by** an independent test of the core, on real processes. With a second between starts, as under the systemd unit, it did not show.

**Cause.** The controller appoints coordinators only after a second in which no node came or went, and that wait has no limit (`controller/succession.rs`).

**What a fix needs.** To wait only for the nodes that it would appoint or drop. That has not been tried.

**Test.** `a_dead_coordinator_is_replaced_while_a_spare_keeps_restarting` is expected to fail.
