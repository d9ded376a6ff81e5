# short-restart-moves-all-data

**As it stands:** fixed. A server that is back in time gets another `--replace-after` to catch up.

**Found by** an independent record of requests under faults, at 252a0406. A node that was back after 17 of its 20 s lost all its shards.

**Cause.** A server that has been away looks stuck until it has replayed the logs, so its time in trouble ran on.

**Fix.** The distributor notes its return (`distributor/plan/roster.rs`). It earns that time once until it has been well again, so one that keeps restarting is still replaced. It does not count as healthy any sooner.

**Cost.** A server that returns and is really stuck is replaced up to `--replace-after` later.

**Tests.** `a_server_that_is_back_just_in_time_keeps_its_shards_while_it_catches_up` failed before. `a_server_that_keeps_restarting_and_makes_nothing_durable_is_replaced` guards the limit. Both run on the planner's model.
