# fork-child-waits

**As it stands:** fixed.

**How it showed.** A request in the child outlasted its timeout, if the parent had started the network.

**Cause.** The child has no network thread, which would also have run the timer.

**Fix.** The library sets a handler for `fork`. In a child of a process that has used it, each new future fails with 2000, as do opening a database and blocking on an unfinished future of the parent's, and standard error says why.
A callback on such a future still never runs.

**Test.** `test_a_forked_child_gets_an_error_and_does_not_wait`, through the Python binding.

**Cost.** None.

**Found by a second reader.** A fork before `fdb_run_network` was not safe either: [fork-shares-event-loop](fork-shares-event-loop.md).

**Second reader** of the change to the Python test, by reading. It still demands error 2000, and no wait, but from any of the three calls.
