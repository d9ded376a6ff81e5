# snapshot-calls-ignore-timeout

**As it stands:** fixed. `take_snapshot` waited out any outage, whatever the database's timeout. So did the calls that create, list, renew and delete snapshots.

**Found by** an independent test of the clients, by reading.

**Cause.** Only transactions looked at the timeout, and these calls are none.

**Fix.** They end at the timeout. Those that may still take effect fail with `CommitTimedOut`, and the others with `TimedOut`. The renewal of an unnamed snapshot has no timeout.

**Test.** `a_call_about_snapshots_ends_at_the_databases_timeout`.

**Cost.** None without a timeout.
