# restore-aborts-node-without-descriptors

**As it stands:** fixed. A node that was out of file descriptors aborted when it first opened a backup's store.

**Found by** an independent test under random faults.

**Cause.** The store's threads were started with `expect`.

**Fix.** That failure is an error of opening the store, which is tried again.

**Test.** `a_process_that_is_out_of_descriptors_cannot_open_a_store_and_does_not_panic`.

**Cost.** None.
