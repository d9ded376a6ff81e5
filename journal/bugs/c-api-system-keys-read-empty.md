# c-api-system-keys-read-empty

**As it stands:** fixed. FoundationDB's configuration, coordinators and time keeper read as empty, with no error.

**Found by** FoundationDB's and foundationdb-rs's own tests. The guide listed it as a difference.

**Cause.** As in [lock-is-ignored](lock-is-ignored.md).

**Fix.** A get, watch, key selector or range that begins under such a prefix fails with 2108. Keys whose absence is true, such as the lock and the list of FoundationDB's tenants, still read as empty.

**Test.** `test_a_description_that_we_lack_does_not_read_as_empty`, in `capi/tests/python/test_corners.py`.

**Cost.** A program that made do with the empty answer must now handle the error.
