# only-copy-safe-to-remove

**As it stands:** fixed. No machine is drained or safe to remove while some shard has no copy. `status` and `exclude` name the nodes that have kept one, and `force-recover` gives a shard back to any of them.

**How it showed.** A dead machine was excluded. The three new owners of one of its shards were lost, and it came back and caught up. `exclude` said "It is safe to remove m8", 3 runs of 3,
and `force-recover` said that there was no whole copy, and to stop that node.

**Cause.** "Drained" went by the shard map alone. The write-off gave a shard only to a node that could have been chosen for it anyway, and reported any other keeper as having a part.

**Fix.** `Redundancy::has_every_shard` is a condition of `safe_to_remove`. While it holds, a node that the map does not name cannot have the only copy. While it does not, one that is down might, and cannot be asked.
`client/src/admin/census.rs` asks every running node for its `Holdings` once, for all three commands. The heir of a kept shard is its keeper, and the distributor then moves it off an excluded or pipeline node as usual.
After a write-off every shard has a copy again, so a machine that runs and has a store set aside is not safe to remove either.

**An option that lost.** Call a machine drained only when its own report says that it holds nothing. A machine is often excluded because its disk has failed, and that one never gets to say so.

**Tests.** `sim/src/staged/incidents/keepers.rs`, with the mutant `status-removes-last-keeper`, and `an_excluded_machine_with_the_only_copy_is_not_drained_and_gets_it_back` on real processes.

**What it does not reach.** A machine that was called safe, and erased, before the three owners were lost. That is three failures, and no statement about the present can prevent them.
