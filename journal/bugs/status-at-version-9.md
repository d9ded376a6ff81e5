# status-at-version-9

**As it stands:** open. Until the upgrade from 3cd6cf4 is finalized, status has three of that release's flaws.

**How it shows.** A dead node with no role and no shard is forgotten at a change of controller, and `finalize` then overlooks it too ([status-forgets-nodes](status-forgets-nodes.md)).
`failures_survivable` knows nothing of damaged logs and holds ([survivable-counts-bad-logs](survivable-counts-bad-logs.md)), nor of a spare's bad disk ([survivable-counts-bad-disks](survivable-counts-bad-disks.md)).
The first has a test that is expected to fail: `status_remembers_a_dead_node_before_the_upgrade_from_version_9_is_finalized`.

**Cause.** The fixes need fields and a stored format of version 10, and a cluster uses none of those while it can still be rolled back.

**What a fix needs.** An exception to that rule: 3cd6cf4 would ignore the list of nodes, but would leave it stale after a rollback. It has not been tried.
