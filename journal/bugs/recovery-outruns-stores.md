# recovery-outruns-stores

**As it stands:** fixed. A recovery that rests on restarted logs first hears from the stores that are running.

**How it showed.** A story put all four logs back in time during a power cut, and passed only by a race. When that was lost the cluster went on without acknowledged commits, although running stores had them.
That is more than P1 covers. But the operator's guide says that old disks can be told if some node remembers what came later, and the cluster is meant to stop then.

**Cause.** A recovery refuses to end below any position that a node has reported. A new controller waited 40 ms, and only for the role holders. A store that was still opening its engine reported nothing either.

**Fix.** Unless each team has a witness that has run without a break, the controller waits until it has been one for half a second, and then up to 3 s for the stores that say that they are opening (`Controller::await_stores`).
A forced recovery does the same, before it looks for stores that are ahead.

**What no fix can do.** Wait for a node that is off: a recovery must go on without two machines, and nothing says that the logs are old. So a store that starts later is not heard. Nor is the opening of a node of 3cd6cf4 waited for.

**Tests.** `stores_keep_a_new_controller_from_shortening_the_history`, with the mutant `recovery-stores-not-awaited`.

**Cost.** The first recovery after a power cut takes up to half a second longer, or 3.5 s if an engine is slow to open. It takes three restarted machines. One field of a heartbeat, from protocol version 10.

**Second reader.** The wait could stop the cluster. A controller resigns after a second without progress if a rival reaches a node that it cannot. With two machines whose stores hung while opening, each cut off from some coordinators,
every controller resigned in mid-wait, and the next began again: no commit in 25 s, on eight of eight seeds. Now a controller's first wait for stores does not count as being stuck, and commits resume after 3.6 s.
So a controller that really is stuck may resign up to 3.5 s later, once. The test is `stores_that_hang_behind_broken_links_do_not_hold_up_the_recovery_from_a_power_cut`.

**Another reader,** by reading. No loss or hang found. Each further attempt of a recovery waits up to 3 s again for a store that hangs. A store in quarantine is not waited for, nor is its position heard beside a fresh one.

**Found later,** by an independent test on real processes. Two running stores took five seconds to open, and the recovery dropped a confirmed commit. To wait for them without end would let two hung machines stop the cluster.
So a node now notes its store's position in the small files `bookmark.0` and `bookmark.1`, reads them before it says a word, and reports that whatever becomes of the store (`node/bookmark.rs`).
That covers a store that is slow, failing or in quarantine. It costs each storage node one small sync in two seconds.
The test is `stores_that_do_not_open_still_keep_a_recovery_from_shortening_the_history`, with the mutant `recovery-bookmark-ignored`.
