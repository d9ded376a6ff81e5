# destroy-breaks-released-programs

**As it stands:** fixed. A scan that covered a store failed as unreadable in the transaction that destroyed it, and the `audit` of 252a0406 called a destroyed store inconsistent.

**Found by** an independent test of the clients' fixes.

**Cause.** `destroy` leaves a versionstamped row, by which devices learn of it.

**Fix.** The transaction's own reads pass over that write. The row now lies under `(4, 4)`, which the `audit` of 252a0406 ignores.

**Test.** `a_destroyed_store_keeps_only_its_marks`.

**Limits.** A `destroy` or a `reindex` by 252a0406 removes the row. Another implementation of the layers' `Transaction`, such as the benchmark's on the C API, cannot hide the write.
