# holed-shard-blocks-repairs

**As it stands:** fixed. A shard that has no whole copy no longer holds up the other shards of its team.

**How it showed.** On real processes, a second reader of [write-off-misses-middle](write-off-misses-middle.md) did as `force-recover` advises: added machines, excluded the three that had parts of shards, and stopped them 40 s later.
Only the shard map had moved. The command then listed the whole shards as lost too, and gave them up.

**Cause.** Repair took each team's first shard at rest, and left the team for that turn if it could not be sent. One with a hole in every copy never can be. So the shards behind it were neither moved nor given a new replica.

**Fix.** Repair takes the team's first shard that some owner has whole (`distributor/plan/repair.rs`).

**Test.** `whole_shards_leave_excluded_machines_although_an_earlier_one_has_no_whole_copy`, which failed before. The earlier story of that advice had only one shard besides the map, which has a rule of its own.

**Cost.** In each turn, the distributor looks through those shards of an unfit team that have no whole copy. That was not measured. No message or format changes.
