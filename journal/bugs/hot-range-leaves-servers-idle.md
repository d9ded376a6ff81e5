# hot-range-leaves-servers-idle

**As it stands:** open. After a hot range has been spread over servers that are short of time, the busiest has a fifth more than the mean, and the idlest 41% less.

**Cause.** [Work moves only for a need](../balancing-by-need.md), and costs nothing up to a little over a server's part. Nothing draws it to a server that has far less.

**Test.** `every_server_gets_its_share_of_a_hot_range` demands that all be within a fifth of the mean, as the planner's test did before that design. It is expected to fail.
