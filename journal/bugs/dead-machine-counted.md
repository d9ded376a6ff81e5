# dead-machine-counted

**As it stands:** fixed. A node does not count once its heartbeat is late by four times the configured failure timeout, whatever that has grown to.

**How it showed.** In wide seed 89, status still said 2 when two machines had been gone for 2.3 s. The run took it at its word and destroyed a third, and a shard lost all its copies.

**Cause.** A node counted until the controller took it for down, which waits for the failure timeout. That grows to 3 s after stalls. On five machines the margin then fell after 2 to 4 s, by the machine's roles, against 1.4 s otherwise.

**Fix.** `Controller::unknown` names the nodes that are that late, and `failures_survivable` and `vital_zones` leave them out. It is the silence after which any node is down while the timeout has not grown, so nothing changes then.
The node keeps its roles. A change feed still takes its log for a copy, since there the mistake would end the feed.

**Test.** `a_silent_machine_does_not_count_although_the_timeout_has_grown`. Wide runs had an exception for this state, which is gone.

**Cost.** While machines stall for over a second, the margin dips with each stall, and status may say `DEGRADED` with no node down.

**Left.** No status can know of a death at once. A dead machine counts for 1.1 s by default, and for 2 s if it has no role in a cluster of 64 nodes or more.

**Why no system can close that.** Take two runs that are the same until a machine sends a message, just after which it dies in one of them. Until its next message is overdue, every other process gets the same inputs in both,
so status gives the same answer in both. To be right in the second it would have to say 0 always. To ask every node afresh for each status only shortens the time: the machine may die while the answer is on its way to the operator.
So the margin is a statement about a moment ago, and a machine that has died since is one of the failures that it allows for.

**Second reader.** Found nothing. The story passed on twenty seeds. By reading, a late node is left out of votes, machines for logs, copies of batches and of shards, and zones alike.
