# refused-failover-stops-primary

**As it stands:** fixed. A failover that the witness refused had already made the primary hand over, so no site served.

It has the finder, the cause and the fix of [failover-drops-while-primary-answers](failover-drops-while-primary-answers.md).

**Test.** `while_the_link_is_down_no_command_stops_a_primary_that_answers`.
