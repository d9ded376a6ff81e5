# bad-rows-rebuild-for-ever

**As it stands:** open. Rows that are bad on every replica leave their nodes `REBUILDING` for ever.

**Found by** the work on [damaged stores](../storage-damage.md).

**Cause.** A rebuild ends only once every row has been copied from some replica, and no command gives single rows up. With thousands of such keys under atomic operations, [a replica stops](unreadable-key-stops-replicas.md).

**A fix** would let an operator write those rows off. It has not been tried.

**Test.** `a_key_that_no_replica_can_ever_read_does_not_stop_the_others` checks the other keys. `a_rebuild_ends_although_one_key_is_bad_on_every_replica` is expected to fail.
