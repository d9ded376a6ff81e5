# holed-shard-blocks-repairs

**As it stands:** fixed. A shard that has no whole copy no longer holds up the other shards of its team.

**How it showed.** On real processes, a second reader of [write-off-misses-middle](write-off-misses-middle.md) did as `force-recover` advises: added machines, excluded the three that had parts of shards, and stopped them 40 s later.
Only the shard map had moved. The command then listed the whole shards as lost too, and gave them up.

**Cause.** Repair took each team's first shard at rest, and left the team for that turn if it could not be sent. One with a hole in every copy never can be. So the shards behind it were neither moved nor given a new replica.

**Fix.** Repair takes the team's first shard that some owner has whole (`distributor/plan/repair.rs`).

**Test.** `whole_shards_leave_excluded_machines_although_an_earlier_one_has_no_whole_copy`, which failed before. The earlier story of that advice had only one shard besides the map, which has a rule of its own.

**Cost.** In each turn, the distributor looks through the holes of an unfit team. No message or format changes.

**Second reader. One stall, fixed.** At first it looked at each shard, and began again for each one that it sent. With 100,000 shards in a team, one turn's repair took 46 ms if all three owners were down, and 2.1 s if they lacked the first 99,000.
It now skips to the end of each hole, and those take 0.04 and 1 ms. That was measured once, on the planner alone, and no test times it. Very many separate holes would still be slow.
