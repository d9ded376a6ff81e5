# lock-is-ignored

**As it stands:** fixed. The transaction with which FoundationDB's tools lock a database was acknowledged, and locked nothing.

**Found by** an independent test of the clients, against the source of FoundationDB 7.3.79.

**How it showed.** A program set `\xff/dbLocked`, and other clients' writes went on. A tool that locks, copies and switches over would have lost them.

**Cause.** The C API stored any system key, and our servers give no meaning to FoundationDB's.

**Fix.** [`system_keys.rs`](../../crates/capi/src/system_keys.rs) lists the prefixes of FoundationDB's commands and descriptions. A write under one fails the transaction with 2108.
To refuse all system keys would have been simpler, but programs may keep keys of their own there.

**Test.** `test_a_lock_or_setting_that_would_be_ignored_is_refused`, in `capi/tests/python/test_corners.py`.

**Cost.** A program that wrote such a key to no effect now fails.
