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

**What it does not reach.** A distributor that runs 3cd6cf4 or 9d21692. And the last owner may die just after it has said that it has its copy, and a destination has been turned away on that word.

**Second reader.** By running, a move that has kept a dead destination ends by itself once an owner is back: `a_move_that_has_kept_a_dead_destination_ends_once_an_owner_is_back`.
By reading, one wait is new. If every owner's disk is full, and a destination dies before this distributor has heard that it lacks the shard, the move waits until an owner has room or the destination is declared lost.
That was left, since the same owners may be failing their reads, and the destination may then have the last copy.
