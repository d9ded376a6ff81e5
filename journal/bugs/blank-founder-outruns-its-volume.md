# blank-founder-outruns-its-volume

**As it stands:** fixed, but for a cluster's first ten seconds. In a cluster whose logs still had the first commit, three owners that ran without their volumes could lose rows when those were mounted. The bug is in eca5f8b1 too.

**How it showed.** Seed 7307509 at fca51603 did not heal: 28 shards had no copy. Their owners had run with blank stores for 47 s, from second 20, and the stores that returned were older than the logs.

**Cause.** One of the three was a founder, and a founder with a blank store began with all the keys and replayed the logs from the first commit. That was a true copy, so the shards were [stranded](../shards-without-a-copy.md) for only 80 ms, and the trim point followed the replay.
It was slow, so `status` said that it waited for an owner to catch up. The operator mounted the volumes, which hid the only current copy.
The logs have the first commit for half a minute, or for as long as a hold or a dead owner has kept them since.

**Wrong guesses.** That the trim point ignored a stranded shard, and that the earlier `OldDisk` faults mattered.

**Fix.** A founder that has written a store makes the empty file `has-had-store` beside `storage`, and never replays from the first commit after a restart (`storage/src/founder.rs`). A young cluster now behaves as an old one does.

| not taken | why |
|---|---|
| Keeping the trim point at zero until every shard has three copies | Balancing would still put shards on the three folders that are about to be hidden |
| No replay once there is a shard map | For its first seconds a founder has written nothing, so a power cut then needs the replay |
| Going by the bookmark | It is written before the store is |

**Cost.** Three founders that really lose their stores within that half minute, and keep their folders, no longer come back by themselves.

**Left.** A founder that stops before it has written a store, in the cluster's first ten seconds, still replays onto whatever folder it then finds.
[A patch](../patches/founder-writes-first.patch) has it write its store, still empty, before it applies anything. Its story fails without that, and 260 fresh seeds and the stories of storage, logs, foundings, backups and the standby pass with it.
But the extra write draws every schedule anew, and `a_recovery_does_not_wait_for_a_new_log_by_a_timeout_that_has_shrunk_since` then fails on one of its ten seeds, with a pause of 5.8 s for a bound of 5.
There the controller is frozen, its successor resigns, and the third takes 3 s to give up a log that has frozen next. By its trace, that third controller is a second old when the log freezes, begins no recovery for 2.2 s, and then resigns too. We suspect that it keeps the grown timeout which it has inherited. That must be fixed first.

**Test.** `founders_that_run_without_their_volumes_in_a_young_cluster_lose_nothing_when_those_return`, and the mutant `blank-founder-replays`.
