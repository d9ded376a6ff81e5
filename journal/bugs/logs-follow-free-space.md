# logs-follow-free-space

**As it stands:** fixed. For placing logs, a disk counts as full for thirty seconds after it last was, unless it has twice the reserve free.

**How it showed.** In the scenario `loaded apart=False`, while the free space of several disks hovered at the reserve, the logs moved to and fro: once in 17 recoveries within eight seconds. No row was lost.

**Cause.** A log leaves a disk below the reserve, and prefers one with twice the reserve. But when too few have that, any disk above the reserve would do, so there was no margin.
A fourth log was dropped at each dip, and added again as soon as that had passed. And disks do hover there, since commits are admitted down to the reserve.

**Fix.** `Roster::is_full` remembers. A margin in bytes would have kept a log on a full disk for good, beside one that has a little room.

**Tests.** `logs_stay_where_they_are_while_free_space_hovers_at_the_reserve`, which had 57 recoveries in forty seconds before, and `a_log_leaves_a_full_disk_for_one_that_has_ceased_to_be_full`.
The simulator missed it because its engine takes no space, so its disks do not hover.

**Cost.** If all disks are nearly full and only a little is freed on those without a log, commits may stay refused for thirty seconds longer. A new controller has forgotten which disks were full.

**Second reader,** by reading. Nothing found. The memory ends by itself after thirty seconds of heartbeats.
