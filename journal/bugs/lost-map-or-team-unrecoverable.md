# lost-map-or-team-unrecoverable

**As it stands:** open. `force-recover` cannot help once all copies of the shard map, or all four logs of a team, are lost.

**Found by** reading, in the design of [forced recoveries](../foundings.md). It takes three or four lost machines.

**Cause.** A forced recovery needs one log of each team, and the map, to bring all stores to one version. Without them, stores would have to be reconciled at different versions.

**What the command does.** Without a log of some team it refuses, and changes nothing. Without the map it cannot refuse, since the map's servers may only be opening, or be unknown to the nodes that answer.
It used to end after a minute with "not available yet", as if waiting would help. It now says what the cluster waits for, and that only a backup helps if those servers are gone.

No way to go on has been tried, so a backup must be restored although the other stores are intact.

**Test.** `a_recovery_is_forced_although_all_logs_of_a_team_are_gone` is expected to fail. No test covers the message.
