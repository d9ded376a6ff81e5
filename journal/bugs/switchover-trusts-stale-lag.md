# switchover-trusts-stale-lag

**As it stands:** fixed. A switchover just after the link had failed stopped the primary, and no site served.

It has the finder, the cause and the fix of [failover-drops-while-primary-answers](failover-drops-while-primary-answers.md).

**Test.** `while_the_link_is_down_no_command_stops_a_primary_that_answers`.
