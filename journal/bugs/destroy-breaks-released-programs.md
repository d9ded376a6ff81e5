# destroy-breaks-released-programs

**As it stands:** open. A scan that covers a store fails as unreadable in the transaction that destroys it, and the `audit` of 252a0406 calls a destroyed store inconsistent.

**Found by** an independent test of the clients' fixes. It has no test in the suite yet.

**Cause.** `destroy` leaves a versionstamped row, by which devices learn of it. That stays, since without it they keep destroyed records for good. They still can if 252a0406 destroys the store.
