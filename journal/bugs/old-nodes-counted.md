# old-nodes-counted

**As it stands:** open. No release can close it, though a part could be narrowed. It is what is left of [status-at-version-9](status-at-version-9.md), and ends when the last node of 3cd6cf4 has been upgraded.

**How it shows.** A node of 3cd6cf4 counts towards `failures_survivable` although its log is damaged, or its disk crawls while it is no log. For commits that only a hold needs, it also counts if it came back with an old or empty disk. While such a node is the controller, status is that release's own, and may also forget a dead node that has no role and no shard.
A node that it has forgotten, and that no controller of this release has ever heard of, is not listed later either. If `finalize` overlooks it, it exits when it is started with the old release.
An old controller also forces a recovery with that release's flaws. A new one [does not believe an old log](old-log-believed.md).

**Cause.** 3cd6cf4 neither tests its disk nor notes damage, so it has nothing to report.

**Why there is no whole fix.** An old controller runs none of our code. A new one gets the same heartbeats from a sound old node as from such a bad one, so by those it must count both or neither.
If it counted neither, a sound cluster would survive no failure from the first upgraded machine on. `status --wait`, of either release, would then never allow the second, and [no upgrade](../../docs/upgrades.md) could end.

**Test.** `a_spare_with_a_bad_disk_does_not_count_before_it_is_upgraded` is expected to fail.

**Second reader.** The argument holds for an old controller, and for heartbeats. But a new controller could also ask: an old log answers `Subscribe` and `FetchBatch`, so one that is empty, old or damaged could be found by reading its batches through.
That has not been tried. It would be a second scrub, over the network, for the minutes of one upgrade.
