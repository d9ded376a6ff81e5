# fork-shares-event-loop

**As it stands:** fixed. A process may fork until it opens a database or starts the network thread. After a later fork, only the first process to use the library can.

**How it showed.** A C program forked four workers before `fdb_run_network`, as the library's own message advised. They made a fifth of the usual commits.
If the database had been opened before the fork, in one run of two a worker died of SIGSEGV and another hung.

**Cause.** `fdb_setup_network` made the event loop, but only `fdb_run_network` began to watch for [forks](fork-child-waits.md). Children shared the loop's descriptor, and took each other's events, which hold pointers.
By reading, those that shared a database also gave their commits the same ids. So a commit in doubt could have been resolved as committed, for a sibling's sake.

**Fix.** The event loop is made when it is first needed, and belongs to the first process that runs it or makes a request. A word of shared memory says which (`capi/src/fork.rs`).

**Test.** `a_child_of_fork_shares_no_event_loop_and_no_database_with_its_parent`, whose program failed before. The earlier test forked through the Python binding, which starts the network as it sets it up.

**Cost.** A parent that has not used the library yet is refused once its child has. A program that begins a request, and only then becomes a daemon, is refused too.

**Second reader.** The first fix refused every child of a process that had opened a database. That broke programs which open theirs and then become daemons, and which had worked.
By its source, FoundationDB allows that too: opening only queues work for the network thread. That was read in a release before 7.3.79, and not run. The test now has such a program, which failed with the first fix.
A request must count as use, and not only `fdb_run_network`, since its work begins on the caller's thread.

**Another second reader** ran the test's program, and forked 1,000 children beside a thread that was committing. No child harmed its parent, but those that cleaned up their handles could abort or hang: [fork-child-aborts](fork-child-aborts.md).
