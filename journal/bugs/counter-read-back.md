# counter-read-back

**As it stands:** fixed.

**How it showed.** 20,000 adds to one key, each followed by a read, took 9 s and ended with error 1007.

**Cause.** Each read replayed every operation.

**Fix.** Operations of one kind and width become one. That alone leaves a mixture of kinds quadratic, so a key also remembers the value after the operations that a read has replayed (`client/src/transaction/operations.rs`).
A read of an older state of the key, polled after a newer one, starts from a checkpoint. There is one for every 16 operations, or fewer for values of over 4 KiB, so that they take at most 256 bytes for each operation.

**Test.** `a_counter_can_be_read_after_each_of_many_operations`, with 180,000 of them, and `an_older_state_that_is_read_late_is_not_replayed_from_the_start`.
