# write-during-on-error-survives

**As it stands:** fixed. A write between the call of `on_error` and its end became part of the retry.

**Found by** an independent test of the clients, against the source of FoundationDB 7.3.79.

**How it showed.** A late add of the failed attempt, and the retry's own, left a counter at two.

**Cause.** The C API began the next attempt at the call. FoundationDB resets the transaction after the backoff.

**Fix.** Until `on_error` has ended, writes are discarded, and reads and commits fail with 1025.
Where no backoff is needed, as after a first conflict or a first 1007, `on_error` has ended when it returns. A write that comes later than that joins the retry, as it does in FoundationDB: no library can tell it from the retry's own.

**Test.** `test_what_is_called_during_the_backoff_is_no_part_of_the_retry`, in `capi/tests/python/test_corners.py`.

**Cost.** A program must wait for `on_error`, as it must on FoundationDB.

**Beside it.** A retry took the database's present defaults, and now keeps those with which its transaction began. `READ_YOUR_WRITES_DISABLE` is no longer refused after only a size estimate or a read conflict range.
The versionstamp of a commit that was turned down gives 2020, and not the commit's error. The same file tests each.
