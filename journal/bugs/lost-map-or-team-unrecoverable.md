# lost-map-or-team-unrecoverable

**As it stands:** open. `force-recover` cannot help once all copies of the shard map, or all four logs of a team, are lost.

**Found by** reading, in the design of [forced recoveries](../foundings.md). It takes three or four lost machines.

**Cause.** A forced recovery needs one log of each team, and the map, to bring all stores to one version. Without them, stores would have to be reconciled at different versions.

No fix has been tried, so a backup must be restored although the other stores are intact. No test demands one.
