# stamp-ready-with-commit

**As it stands:** fixed.

**How it showed.** FoundationDB's `fdb_c_api_tester` reads the stamp in the commit's callback, and got error 2015 every time.

**Cause.** The commit only woke the stamp's future, which then ran after the commit's callbacks.

**Fix.** A commit that has woken a stamp or a watch goes to the back of the network thread's queue once, so they and their callbacks run first. Other commits pay nothing.
Likewise a read is now ready before the commit that waited for it goes on.

**Test.** `Order` in `test_futures.py`, for commits that succeed, conflict or write nothing.
