# standby-feeds-ignore-witness

**As it stands:** fixed. A feed at a replaced primary ran 13 s beyond the last version kept.

It has the finder, the cause and the fix of [standby-frozen-primary-answers](standby-frozen-primary-answers.md).

**Test.** `a_replaced_primary_serves_no_priority_no_open_transaction_and_no_feed`.
