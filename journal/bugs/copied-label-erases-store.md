# copied-label-erases-store

**As it stands:** fixed. It takes an operator's slip, against which the guide warns.

**How it showed.** In the simulator, the last replica of a shard lost its identity files, and was given a label named as a neighbour's. It ran under that id, and dropped every shard that the neighbour did not have.

**Cause.** The id in a label was believed. The guide has an operator make a lost label after those of the other nodes, and one that is copied as it is names another node.

**The first fix.** Before any role starts, a node that has only its label's word asks for the status, and then asks its seeds and whoever is listed under that id who they are. If one has the id, it exits, and says which (`node/address.rs`).

**Options that lost.**
- The node's address in the label. A node that is restarted at another address would no longer get over a damaged identity by itself.
- The id in the store. Stores of 3cd6cf4 would not have it, and those are the ones that have no label.

**Test.** `a_node_with_the_label_of_a_running_one_does_not_erase_its_last_copy` failed before. The mutant is `identity-copied-label-believed`.
By hand, on three real processes, such a node exited twice, and started under its own id once its label was put back.

**Cost.** A node that has lost its identity starts up to 2 s later, if other nodes are silent. No message or format changes.

**The fix as it stands.** Silence proved nothing, so the node started if the other was down. Now it asks nobody: [its store's header](../store-identity.md) has its id, and it refuses a label that contradicts that.

**What no system can reach.** A store of 3cd6cf4 whose node has lost its identity before its first start under a later release. Nothing in that folder names the node, so the label that an operator makes must be believed.
A wrong id erases no last copy, since nothing is erased until others hold it.

**Second reader.** By running, a node that started so erased its last copy: [guessed-id-erases-store](guessed-id-erases-store.md). By reading, no sound node is refused, since that takes an answer with its id from another address.
The exception is a node that another of its own addresses leads back to, but it does not accept connections yet, and so is silent.
