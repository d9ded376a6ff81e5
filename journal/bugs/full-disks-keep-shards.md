# full-disks-keep-shards

**As it stands:** fixed. An owner that cannot write is still a source, and a server below its reserve gives shards away.

**How it showed.** Three owners with full disks answered reads, and nothing moved to three new nodes. A zone whose disks were below the reserve stopped all commits, though the others had room.
Fallback servers filled with their shards, and commits stopped even after `declare-lost`.

**Cause.** A server with a disk error counted as down, so its shards had no source. Free space was looked at only when a shard arrived.

**Fix.** Such a server is asked for its inventory, and may be copied from, though it counts as no copy. [`relief.rs`](../../crates/distributor/src/plan/relief.rs) moves shards off a server that has nothing to spare.
A fallback server gives them to another, or drops them if every storage machine that is down has been declared lost. For that, the controller remembers a declaration while fallback servers are in use.
A shard that could stay where it is goes only to a server with twice the reserve free, so none goes to and fro. Status no longer points to `force-recover` when no owner is down.

**Tests.** `distributor/plan/tests/full_disks.rs`, which failed before. The model had no disk errors, and its disks never filled with their own shards.

**Cost.** Balancing stops at twice the reserve, and a zone counts as full one reserve earlier. A server gives shards away until its disk shows the space, which can be more than it had to.

**Found by a second reader.** Any declaration let a full fallback server drop its copies: one of a pipeline machine, or an earlier one while another owner's disk had failed. Now a storage machine must have been declared lost,
and no other may be down or have a disk error. Two tests in `full_disks.rs` failed before, and the model's check is as narrow.
The map did not say whose shards a fallback server has, so a declaration still covered those of a second owner: [declaration-covers-another-owner](declaration-covers-another-owner.md).
