# fork-child-aborts

**As it stands:** fixed. In a process that cannot use the library after a `fork`, destroying, cancelling or resetting a handle does nothing.

**How it showed.** A second reader of [fork-shares-event-loop](fork-shares-event-loop.md) had children clean up the handles that they had inherited, as a binding's finalizers do at exit.
Destroying a transaction with two watches killed the child by SIGABRT, 200 times of 200. Beside a thread that was committing, resetting its transaction or writing to it hung 11 children of 400. The parent was unharmed.

**Cause.** Only the calls that make a future asked whose the event loop is. The others woke pending futures, which panicked for want of a network, and a second panic in the same destructor aborts.
They also took locks, which a thread of the parent could have held at the fork.

**Fix.** Every call on a transaction asks before it locks. `fdb_future_cancel` and the destruction of a transaction or a database ask too, and leave their handle alone (`capi/src/fork.rs`).

**Test.** `clean_up_in_children`, in the program of `a_child_of_fork_shares_no_event_loop_and_no_database_with_its_parent`, aborted before. In the first cases, all of 2,000 children now exit cleanly. The earlier children left by `_exit`, and freed nothing.

**Cost.** Such a process never frees its transactions and databases. Every call on one that can fail gives it error 2000, `fdb_database_create_transaction` among them.

**Second reader. More hangs, fixed.** Calls on a database, and those that read a future of the parent's, still took locks. Beside a thread that made such calls, a child hung in each of three runs of `fork_beside_a_busy_thread`.
A database now asks first. A future that is ready can still be read, unless its lock is held, which gives 2000. So does a callback for one that is not ready, which would never have run.
