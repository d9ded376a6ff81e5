# destination-erases-last-copy

**As it stands:** fixed. It lost all data of a shard, and took the loss of its three owners, the last of them during the repair.

**How it showed.** It was found by reading, and then shown in the simulator. Two owners were lost. One destination had its whole copy, and the other had not, when the third owner was lost too.
The first destination was then off for half a minute. When it came back it wiped its store.

**Cause.** Only owners were kept until others had their copies. A destination that was in trouble for five seconds was taken out of the move, as having nothing worth waiting for, and a server drops what is not assigned to it.
Nodes also [discard quarantined stores](discard-on-word-of-memory.md) on the word of destinations.

**Fix.** A move keeps all its destinations while no owner, and no destination that stays, has a live copy (`distributor/plan/moves.rs`). A part of a copy may be the last of its rows, so that is kept too. There are two exceptions:

- The destination is declared lost, or another disk has its address.
- An owner whose disk fails says that it has the shard, and the destination has said that it does not. Owners fill up together, and then need a destination that works.

**Test.** `a_destination_with_the_last_copy_is_not_replaced_for_being_away` failed before, on four of four seeds. The mutant is `shards-last-destination-dropped`.

**Cost.** While a shard has no live copy, a dead destination holds back the trim point until it is declared lost, as a dead owner does. No message or format changes.

**Second reader.** By running, a move that has kept a dead destination ends by itself once an owner is back: `a_move_that_has_kept_a_dead_destination_ends_once_an_owner_is_back`. By reading, two things were left, which were later shown by running:

- A destination with a whole copy was turned away on the word of the last owner, which then died: `a_destination_with_a_copy_is_not_replaced_on_the_word_of_the_last_owner`.
- If every owner's disk was full, and the destination died before it had said that it lacks the shard, the move waited for it: `a_dead_destination_does_not_hold_up_the_moves_from_owners_that_cannot_write`.

**Fix of both.** While a shard has fewer than two live copies, a destination that is away keeps its place in the team, and the other places go to servers that work (`distributor/plan/repair.rs`). One place is always left for those.
The third copy is then begun only when the second is made, and until then that destination holds back the trim point, as the dead owners do. The mutant is `shards-absent-destination-replaced`.

**Option that lost.** To make such a destination an owner. An owner's inventory counts whatever its stamp, so one that had never heard of the move would pass for a copy.

**What was left, and is closed** by [the gate](../erasing.md). A destination can still be turned away, once two others have the shard or to leave a place for one that works. But it then keeps what it has until two of the shard's nodes say that they have it,
so the distributor's word erases nothing. No distributor of an earlier build can join a cluster.

**Second reader** of that fix. On real processes, 31 rows that one destination alone had were all served after it had been off for 40 s, and the write-off of the rest ended. That case is the first fix's. The second was only read, and its story played.
