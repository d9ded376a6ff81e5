# unread-identity-erases-store

**As it stands:** fixed. It lost all data of a shard, and took two bad blocks on each of its three machines, which could be passing.

**How it showed.** A second reader showed it in the simulator. After a power cut, no machine could read the first block of `identity.0` or `identity.1`. Every store was sound, and two seconds later every store was erased.

**Cause.** A node whose identity was damaged [went on as a new one](leftover-files.md), and wrote the new id over the old. The shard map gives a new id nothing, so its store dropped all that it held, even if that was the last copy.

**Fix.** The label's name has the node id too: `founding-FOUNDING-of-CLUSTER-node-NODE`. A node whose identity files are there, and neither intact, goes on under that id (`node/identity.rs`).

**Option that lost.** Putting such a store in quarantine would keep the rows, but no owner of theirs would ever run again.

**Test.** `stores_outlive_identities_that_cannot_be_read_at_a_start` failed before, on six of six seeds. The mutant is `identity-label-has-no-node`. It has not been tried on real processes.

**Cost.** A coordinator that has lost both its identity and its register now counts as an old disk, as one that has lost only its register always did, and not as a blank one. A label that is made by hand must leave the node id out.

**What it does not reach.** A node whose identity files have both been *removed* is still a new one, and erases its store. So does one that runs 3cd6cf4.
