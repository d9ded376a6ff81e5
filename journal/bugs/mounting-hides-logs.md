# mounting-hides-logs

**As it stands:** fixed. No team gets three logs on nodes that may be running in the place of a stranded shard's owners, whether or not the controller has heard from a distributor.

**How it showed.** The simulator ran a shard's three owners on empty data folders, and then mounted their volumes together, as `status` asks. In 2 seeds of 200, with about half of them on whole folders,
the cluster then said that three logs had come back without their data.

**Cause.** The new nodes got no shards, but they were made logs. The stranded shard's commits are in the logs alone, so the mounts hid acknowledged commits. They are intact in the hidden folders.

**The first fix.** A node at the address of an owner of a shard without a copy is a *stand-in* (`controller/stand_ins.rs`). No team gets three, a team that has three is replaced at once, and the view hands the list to the next controller.
That left 5 seeds of 300 failing (135, 159, 160, 259, 275). Each changed its controller within a second of the unmounting, and the successor placed logs before any distributor had told it who owns what.
To replace such a team is too late, since the batches of that second stay on it.

**The second fix** turns the burden of proof round. Until it knows the owners, a controller takes every node for a stand-in unless one of these holds:

| proof | why it is one |
|---|---|
| It holds shards | A stand-in gets none |
| Its disk is in the oldest set of logs | Nothing is trimmed while a shard has no copy, so that set is from before. A retired team recruits only once the owners are known, and takes no stand-in |

Both are on disk, so they outlast a power cut, and hold while the shard map itself is stranded and no distributor can report.
After an ordinary failure the surviving logs are proven, so the rule seldom changes a placement. It never causes a recovery.

**Two proofs were wrong**, and are deleted. Reading found both, and no seed did.

- *An appointed coordinator's disk.* A set of three, or one that has lost its quorum to declared losses, takes new members at once. A known stand-in is appointed as the last choice, and a forced recovery appoints whoever runs.
  To store which members were proven would be sound too, but changes two stored formats, and helps only when no node that has data can write.
- *The pipeline class.* A fallback server has that class, and owns shards.

**Progress.** A team needs only one proven node. Any two failures leave one of each shard's three owners, and one log of the oldest set. Stand-ins may take the only machines that have other nodes, so a search that fails is repeated with stand-ins last.
If no other node can be a log, commits wait. No system can do better: a commit that is acknowledged then is only in folders that the operator is about to hide.

The list that a controller inherits once had only addresses. In seed 7700607 five owners of six nodes were away for a moment, and passed for stand-ins for ever, since only a recovery brings a distributor.
The list now names their disks, and an owner leaves it when its own disk is back. Test: `an_owner_that_the_last_controller_missed_is_no_stand_in_once_its_disk_is_back`.

**Other options.** A mark on a node's first boot is lost when it restarts, and a stored one needs a new format. To copy a retired team's batches off stand-ins leaves a window in which a mount hides them.
The list of known nodes is among the system keys, which may be the stranded ones.

**The limit.** Three folders that are hidden at once, on nodes that stand in for no stranded shard, are three lost disks. No system with three copies can do better. A node on an unmounted volume sees what one on a replaced disk sees: an empty folder.
A cluster that heals must use the second, so it uses the first, and the mounts then take away whatever those three alone have. [The runbook](../../docs/runbooks.md) says to mount them one at a time.

**Tests.** `data_folders_that_are_mounted_late_hide_no_commit`, `a_controller_that_knows_no_owners_gives_no_team_three_unknown_nodes`, `neither_a_coordinators_seat_nor_a_class_proves_that_a_node_is_no_stand_in`,
and the mistake `empty-folders`, which random seeds draw. 2,000 of its seeds passed with the second fix, 0 to 999 among them.
The mutants are `stranded-owners-get-logs`, `unproven-nodes-get-logs` and `coordinators-pass-for-proven`. That stand-ins stay out of retired teams, and are the last choice for a coordinator, has no test of its own.
