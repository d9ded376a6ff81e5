# restore-into-moving-shard

**As it stands:** fixed, before any release. A restore's rows go through the logs while their shard is moving.

**Cause.** A restore of all keys [gave its rows](../ingestion.md) only to a shard's owners. A destination had to pass the last record before it counted, but only the last one from before the move.
So one that had copied the shard while it was empty still counted as complete. The move ended, and the old owners erased their rows on its word. When it came to the record, it dropped its own copy.
With one such destination the shard had two copies, while `status` showed three. With three it had none.

**Why the tests missed it.** A destination that keeps up finds the record within milliseconds, and copies again while the old owners still have the rows.

**Test.** The story `a_shard_that_was_moving_while_it_was_restored_survives_the_loss_of_two_owners`, and the mutant `restore-into-moving-shard`.
