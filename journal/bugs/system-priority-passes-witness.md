# system-priority-passes-witness

**As it stands:** fixed. Without TLS, a replaced primary gave stale reads to any client with the system priority, without end.

It has the finder, the cause and the fix of [standby-frozen-primary-answers](standby-frozen-primary-answers.md).

**Test.** `a_replaced_primary_serves_no_priority_no_open_transaction_and_no_feed`.
