# status-at-version-9

**As it stands:** closed: [version 9 is no longer spoken](../stop-and-restart.md). Its stories are in `sim/src/staged/incidents/mixed_releases.rs`.

**How it showed.** Until the upgrade was finalized, a dead node with no role and no shard was forgotten at a change of controller, and `finalize` then overlooked it too ([status-forgets-nodes](status-forgets-nodes.md)).
`failures_survivable` knew nothing of damaged logs and holds ([survivable-counts-bad-logs](survivable-counts-bad-logs.md)), nor of a spare's bad disk ([survivable-counts-bad-disks](survivable-counts-bad-disks.md)).

**Cause.** Those fixes need fields and a stored format of version 10. Requests were sent in the cluster version, and nothing newer was stored.

**Fix.**

- Heartbeats and the distributor's reports go in the newest version that both ends speak (`Peer::report`). Nothing stored depends on them. The first on a connection may still be in version 9, and then the node does not count until the next.
- A report says whether it knows the holds. If not, every retired log counts as needed. So that this does not last, a controller gives the distributor's role to a node of its own release.
- The list of nodes is kept at version 9 too. 3cd6cf4 never reads those keys. A controller adds the missing machines that its predecessor passed on, in case that one kept no list.

**A wrong guess.** At first a log that had been restarted with 3cd6cf4 was no copy of held commits, since it cannot say that it is whole. The real pair (`check-promises upgrade`) then stayed `DEGRADED` at the second machine of its rollback.
Such a log now counts once the controller has read it through.

**An option that lost.** To send every request in the newest shared version is less code. But a role of the pipeline could then get a field that it cannot pass on, or must not store.

**Tests.** `status_remembers_a_dead_node_before_the_upgrade_from_version_9_is_finalized`, and `sim/src/staged/incidents/version_9.rs`. The simulator missed it because its runs begin at the newest version.

**Cost.** Two small frames with each heartbeat until the upgrade is finalized, a field in version 10, and the distributor may move once more.
The list can be stale after a controller of 3cd6cf4: a node that only such a one saw given up is listed as down again, until its machine is excluded or declared lost again.
Logs do not get lost copies again before `finalize`. So under a hold that stands still, a log that is lost in mid-upgrade keeps status `DEGRADED` until the hold moves or is released.

**Found by a second reader.** A node that had moved to another machine came back as down, at its old address, with the next controller, and for good.
That address was still passed on as a missing machine's, and the next controller added it to the list. Now only addresses that are expected back are passed on.
Test: `the_old_address_of_a_node_that_has_moved_stays_forgotten_under_later_controllers`. By reading, a controller of 3cd6cf4 still passes such an address on, which then stays listed until its machine is excluded or declared lost.
