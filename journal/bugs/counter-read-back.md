# counter-read-back

**As it stands:** fixed.

**How it showed.** 20,000 adds to one key, each followed by a read, took 9 s and ended with error 1007.

**Cause.** Each read replayed every operation.

**Fix.** Operations of one kind and width become one. That alone leaves a mixture of kinds quadratic, so a key also remembers the value after the operations that a read has replayed (`client/src/transaction/operations.rs`).
A read of an older state of the key, polled after a newer one, still replays a mixture from its start.

**Test.** `a_counter_can_be_read_after_each_of_many_operations`, with 180,000 of them.
