# standby-two-primaries-on-heal

**As it stands:** fixed. A link that healed during a failover let both sites serve, despite a witness.

It has the finder, the cause and the fix of [standby-frozen-primary-answers](standby-frozen-primary-answers.md).

**Test.** `a_link_that_heals_during_a_failover_leaves_one_primary`.
