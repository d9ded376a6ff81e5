# erase-after-witnesses-die

**As it stands:** no fix is possible. It takes the loss of all three owners of a shard, and the promise is for two.

**Found by** the design of [the gate](../erasing.md). It was never seen on real processes.

**How it would show.** A node that no longer owns a range erases it once two owners say that they have it on disk. If both are destroyed within the ten seconds for which their answers count, and the third owner's copy is gone too, the node erases the last copy.

**Why nothing can close it.** Take a run in which the node erases. Change it only so that the owners are destroyed just after the last message that the node gets from them.
The node sees the same in both runs, and so erases in both. Asking again, a shorter time or more witnesses only move that moment. And the same three failures a second after the erasure lose the range under any rule.
Only a node that never erases is safe, and then no move would free a disk.

**Tests.** `the_gate_keeps_the_last_copy_when_both_witnesses_have_just_died` is expected to fail. Its model, in `crates/models/src/erasing.rs`, also checks what is promised, and the mutant `gate-old-answers-count` the ten seconds.
