# feed-position-reached-again

**As it stands:** fixed. A reader saves a *position*, which names its history, and a feed refuses one of another. A bare version is still accepted, and still cannot tell: see the end. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** A feed took another cluster's version while its own last 30 seconds, or a hold, covered that number. The reader got no sign that its copy was of other data.
The other cluster had to be level with this one or ahead: it had leapt, a clock was wrong at `init`, the two were founded within 30 seconds of each other, or one was a clone.

**Cause.** A saved position was a bare version, and a cluster knows nothing of the numbers that others have used. [Beginning by the time of day](feed-from-the-future.md) removed only the usual case.

**Fix.** A position is `VERSION@HISTORY`. The second part is the random id of the generation that took the versions that far (`ClusterState::generation_at`).
Histories can part only at a recovery, and each recovery draws a new id, so two that agree on the id agree on every commit up to that version.

- The cluster state already lists the generation of every batch that the logs keep, so nothing new is stored. A generation whose only batches were all copied to its successor is now listed too.
- A node names the generation in each stretch, and begins a feed with an empty one at the version that was asked for. The client compares, at every connection, before it passes anything on.
- `hold_changes` takes a position but does not check it. A hold only keeps logs, and no answer depends on it.

**Wrong guesses.** To name the founding. But `readdress` begins a new one with the same history, and a cluster whose disks are all put back keeps its founding.
And to name the generation from the client's own view after a read version: a newer proxy answers a client whose view is old.

**Tests.** `a_feed_refuses_the_version_of_an_earlier_cluster_that_had_leapt` now saves a position. Four more stories in `staged/histories.rs` have a clone, a cluster that is put back, version 9, and positions that must stay good.
The mutant `history-position-unchecked`.

**Cost.** A stretch has about ten bytes more, from protocol version 10. Each stretch from a node of version 9 costs a round trip and a cluster state.
A client of 3cd6cf4 gets one empty stretch whenever it connects. `ledgerline changes` now fails on a start that has been trimmed, even if `--until` is no later.

**What a bare version cannot tell.** Whether the commits up to it were this cluster's. If this cluster's logs cover that number, the feed goes on from there, and a reader whose copy came from another history has a splice.

No fix for that exists. Let two readers hold version V, one from this cluster and one from another. Their requests are the same bytes, the first must be served, and so the second is.
Nor can the clusters avoid each other's versions: they need not know of each other, a clone begins with the same disks, and an import may leap to any version.
All that is left is to refuse bare versions, which would stop every reader of 3cd6cf4, and every one that begins from a read version. So the guide says to save positions, and a reader that resumes from a bare version is given positions from then on.
The same holds for a sync's cursor, whose two fields programs store and rebuild. `a_feed_refuses_the_bare_version_of_a_cluster_that_runs_beside_its_own` is expected to fail.

**Second reader.** Two feeds, one of 3cd6cf4's command and one of this release's, ran on five real processes from 3cd6cf4 through a mixed cluster, power cuts, a rollback and `finalize`. Each printed every acknowledged commit once.
At each stage a saved position was taken, and the same version with another history was refused. Reading `generation_at` against unlisted generations, leaps and stale nodes found no wrong answer.
