# grown-timeout

**As it stands:** fixed, once the cluster version is 10. Stalls that are over still lengthen the failure timeout, but only while commits flow.

**How it showed.** Three of five machines froze twice each, one at a time, and the timeout grew to 3 s. A sequencer or a controller that then ran for a moment every 2 s
stopped commits for 14 to 54 s. So did two disks of 3 s, for up to 19 s.

**Cause.** The norm is over the last minute, so machines that were bad in turn pass for a slow cluster. Three defences went by that one number: the timeout, the verdict
`STARVED`, and the rest between optional recoveries.

**Fix.** Each node also reports its longest stall and write of the last five seconds, which give a *present* norm.

- The timeout follows the present norm while commits are stuck (`health/steadiness.rs`). That the watermark moves is not enough, since a flapping sequencer moves it at every thaw.
- A node that loses a quarter of its time is judged against the present norm, and roles leave a node with a problem after a rest that follows the present norm.
- None of that helps if the controller is the one that flaps. So a node gives it the long timeout for one stall, and again only after a punctual second, or if the node has stalled since.

The memory cannot simply go: where each machine stalls every twenty seconds, it is what prevents a recovery every few seconds ([starvation.md](../starvation.md)).

**Tests.** `staged/incidents/grown_timeout.rs`. Each of its five stories of flapping and slow disks failed before. `two_bad_machines` missed it because its stalls seldom came twice on three machines.

**Wrong guesses.** A node at first excused the controller if it had itself stalled in the last five seconds, and started afresh each time that it found the controller again. Nodes then dropped it at
different thaws, and never all at once. And a new controller kept the inherited timeout for 3 s, which on top of an election broke the promise.

**Cost.** One field in heartbeats. Over 400 seeds of the throttling story there were 912 recoveries, and 878 before.

**Second reader.** The fix was read, and its stories pass on the seeds 41 to 60 too.
