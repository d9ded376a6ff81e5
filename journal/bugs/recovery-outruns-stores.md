# recovery-outruns-stores

**As it stands:** fixed. A recovery that rests on restarted logs first hears from the stores that are running.

**How it showed.** A story put all four logs back in time during a power cut, and passed only by a race. When that was lost the cluster went on without acknowledged commits, although running stores had them.
That is more than P1 covers. But the operator's guide says that old disks can be told if some node remembers what came later, and the cluster is meant to stop then.

**Cause.** A recovery refuses to end below any position that a node has reported. A new controller waited 40 ms, and only for the role holders. A store that was still opening its engine reported nothing either.

**Fix.** Unless each team has a witness that has run without a break, the controller waits until it has been one for half a second, and then up to 3 s for the stores that say that they are opening (`Controller::await_stores`).
A forced recovery does the same, before it looks for stores that are ahead.

**What no fix can do.** Wait for a node that is off: a recovery must go on without two machines, and nothing says that the logs are old. So a store that starts later, or takes longer to open, is not heard. Nor is the opening of a node of 3cd6cf4 waited for.

**Tests.** `stores_keep_a_new_controller_from_shortening_the_history`, with the mutant `recovery-stores-not-awaited`.

**Cost.** The first recovery after a power cut takes up to half a second longer, or 3.5 s if an engine is slow to open. It takes three restarted machines, so the promise of progress is not touched. One field of a heartbeat, from protocol version 10.
