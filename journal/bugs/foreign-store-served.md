# foreign-store-served

**As it stands:** fixed. It gave wrong answers, and took a person's mistake: another cluster's folder `storage` beside a node's own identity.

**How it showed.** It was found by going through [all that erases rows](../storage-damage.md#what-erases-rows). In the simulator the node applied this cluster's commits to the other's store, and served the other's row, on three of three seeds.
On real processes it panicked with "versions must rise". By reading, a store that is behind the logs was quarantined, and then deleted.

**Cause.** A store names neither its cluster nor its node. It was taken for the node's own, at whatever batch number it had.

**The first fix.** An empty file `storage/owner-cluster-…-node-…` names both, and a node refuses to start if they are not its own (`node/identity.rs`). That is before any store is opened.
The node's id tells an earlier `init` under the same cluster file, and stays through `readdress` and `force-recover`. If the identity is lost, the id is [only a guess](guessed-id-erases-store.md), and only the cluster is compared.

**Option that lost.** An id in the store's manifest. The last release could not read that.

**Test.** `a_store_of_another_cluster_is_neither_served_nor_erased` failed before. The mutant is `identity-foreign-store-taken`.
On real processes the node now refuses, and the rows stay. Five nodes went from 3cd6cf4 to this build and back, with the file in place.

**Cost.** One more file, which earlier builds ignore. No message or stored layout changes. To give a node the store of another in the same cluster, a person must now remove that file.

**What that left.** A single store such as `live` that was copied without the file, and the whole `storage` of a clone, whose file is the same as its original's. On real processes 5 to 13 of 30 reads gave the other cluster's value.

**Second reader,** by reading only. No lost data was found. A node is refused its own store only if its id has changed without this build guessing it, as when intact identity files are put back after a wrong label. The error names the file to remove.

**Found by the outside check.** That refusal happened on real processes, since a guessed id was written into the file's name. After a guess the name now has only the cluster, and stays so.
Such a folder is then no longer told from one of an earlier `init`. The test is `a_node_takes_its_own_store_again_after_a_start_under_a_wrong_label`. Nobody else has read this fix.

**The fix as it stands.** Each store has [a header](../store-identity.md) that names its cluster, node and founding. The tests are `the_live_store_alone_of_another_cluster_is_refused`
and `a_clone_and_its_original_neither_serve_nor_erase_each_others_stores`, and the mutants `header-clone-taken` and `header-original-erased`.

**What no system can reach.** Stores that were swapped *before* their first start under this release, where no `owner-…` file contradicts them. Such a store holds rows, a batch number and a version, and nothing else.
Two clusters can have the same number and version, so the folder is then bit for bit one that the node could have written itself. `ledgerline check` finds that it differs from the other replicas.
