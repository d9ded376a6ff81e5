# fork-shares-event-loop

**As it stands:** fixed. A process may fork until it opens a database or starts the network thread. A child of a later fork is refused.

**How it showed.** A C program forked four workers before `fdb_run_network`, as the library's own message advised. They made a fifth of the usual commits.
If the database had been opened before the fork, in one run of two a worker died of SIGSEGV and another hung.

**Cause.** `fdb_setup_network` made the event loop, but only `fdb_run_network` began to watch for [forks](fork-child-waits.md). Children shared the loop's descriptor, and took each other's events, which hold pointers.
By reading, those that shared a database also gave their commits the same ids. So a commit in doubt could have been resolved as committed, for a sibling's sake.

**Fix.** The event loop is made when it is first needed, and forks are watched for from then on.

**Test.** `a_child_of_fork_shares_no_event_loop_and_no_database_with_its_parent`, whose program failed before. The earlier test forked through the Python binding, which starts the network as it sets it up.

**Cost.** A program that opens its database, and only then forks to become a daemon, used to work and now gets error 2000. The library cannot know that the parent will exit.
