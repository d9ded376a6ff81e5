# blank-founder-outruns-its-volume

**As it stands:** fixed, but for founders that all stop in the moment of the founding. In a cluster whose logs still had the first commit, three owners that ran without their volumes could lose rows when those were mounted. The bug is in eca5f8b1 too.

**How it showed.** Seed 7307509 at fca51603 did not heal: 28 shards had no copy. Their owners had run with blank stores for 47 s, from second 20, and the stores that returned were older than the logs.

**Cause.** One of the three was a founder, and a founder with a blank store began with all the keys and replayed the logs from the first commit. That was a true copy, so the shards were [stranded](../shards-without-a-copy.md) for only 80 ms, and the trim point followed the replay.
It was slow, so `status` said that it waited for an owner to catch up. The operator mounted the volumes, which hid the only current copy.
The logs have the first commit for half a minute, or for as long as a hold or a dead owner has kept them since.

**Wrong guesses.** That the trim point ignored a stranded shard, and that the earlier `OldDisk` faults mattered.

**Fix.** A founder writes its store, still empty, before it applies anything. It then makes the empty file `has-had-store` beside `storage`, and never replays from the first commit after a restart (`storage/src/founder.rs`). A young cluster now behaves as an old one does.

| not taken | why |
|---|---|
| Keeping the trim point at zero until every shard has three copies | Balancing would still put shards on the three folders that are about to be hidden |
| No replay once there is a shard map | A founder that has written nothing needs the replay after a power cut |
| Making the file after the store's first ordinary write | That was the first fix. It left the first ten seconds open |
| Going by the bookmark | It is written before the store is |

**Cost.** Three founders that really lose their stores within that half minute, and keep their folders, no longer come back by themselves.

**Left.** A founder that stops between the first generation and that file, which is two synced writes later, still replays onto whatever folder it then finds. It must: it is in the state of a founder that has not begun,
and if all three are, nobody else has the commits.

The extra write drew every schedule anew, and so showed [new-controller-forgets-flow](new-controller-forgets-flow.md).

**Test.** `founders_that_run_without_their_volumes_in_a_young_cluster_lose_nothing_when_those_return`, `founders_that_restart_without_their_volumes_in_the_first_seconds_lose_nothing_either`, and the mutant `blank-founder-replays`.
