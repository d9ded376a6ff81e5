# exclude-forgets-snapshot

**As it stands:** fixed. A restart made a machine with a snapshot safe to remove.

**Found by** an independent test of storage. [pause-makes-keeper-safe](pause-makes-keeper-safe.md) has the cause, the fix and the tests.
