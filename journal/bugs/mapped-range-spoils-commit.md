# mapped-range-spoils-commit

**As it stands:** fixed. A mapped range that met the transaction's own versionstamped value gave 1036, and so did the commit.

**Found by** an independent test of the clients, against the source of FoundationDB 7.3.79.

**Cause.** The lookups are ordinary reads, and an unreadable key fails a commit in the C API. FoundationDB gives 2039, on which a program falls back to other reads.

**Fix.** A mapped range reports an unreadable key as 2039, which leaves the commit alone.

**Test.** `test_an_own_versionstamp_fails_the_batch_and_not_the_commit`.

**Cost.** None.
