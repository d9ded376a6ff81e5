# Foundings, and going on without proof

**As it stands:** each `init` begins a *founding*, whose id is in every cluster state, data folder and connection. Processes of different
foundings refuse each other. Coordinators stop when three of them are empty or lost, and `force-recover` then continues from what is
left *as a new founding*. So one fence keeps out both a former cluster and a dropped history.

## The problems

Both were found in a review of 1aea678, and are now stories in `crates/sim/src/staged/foundings.rs`, on 40 seeds each.

1. Erase the seeds, run `init` with the same cluster file, and start a node that was not erased. Its record had the higher
   revision, so the new cluster adopted it, and could delete its own logs as unwanted. The only identity was the cluster file's.
2. Two coordinators miss a recovery, and the other three come back empty. "All five have answered" counted as proof, since at most
   two disks are promised to go bad. An acknowledged value read as the one before, and nothing said so.

## Telling foundings apart

| option | why not, or why |
|---|---|
| `init` writes a new id into the cluster file | The file is on every machine before `init` runs, and is often read-only |
| Compare ids only where records are merged | A client with a cached map reads from storage, and commits, without ever exchanging a record |
| Put the id in the greeting | A connection can be opened while either end is still blank, and outlive that. The greeting's layout is also fixed for ever |
| **A frame that the caller sends once it has joined; the callee compares at every frame** | One atomic load a request, and no round trip |

A blank node refuses requests for roles. Otherwise a commit of an old client could wait there for its generation, and be passed on
to whichever founding the node joined next. It also saves the founding, to both copies of its identity, before it learns any record,
so no folder holds data without naming whose it is.

**Whom does a newcomer join?** "Whoever speaks first" is wrong just when it matters: a straggler calls the seeds every second, and
would capture any that is erased later. So clients and blank nodes ask their first five seeds, and follow the majority, or after 300 ms
the most that answered. That costs a new client one more round trip, once.

**A client that outlives its founding** fails for good. It could start afresh, but its application has cached versions, versionstamps
and beliefs about data that no longer exists.

The id is a hash of the first coordinators' boot ids, not a fresh random number. Two `init`s at once were harmless before, because they
made the same record. With random ids they would split the seeds.

## Knowing that a disk is empty

An old disk cannot be told from a good one. An empty one can, but "has no register for this epoch" is the wrong test: after a change of
coordinators and a power cut, all five may lack one, and that must need no operator. So the record names each member's disk (its node
id), and a member on another disk is *blank* until it has caught up. The flag is durable, or one more restart would launder it.
The model check has both rules, and a counterexample without each.

## Forcing

The small fix was a flag that waives the proof. But a node that was down may know the dropped history, with higher revisions, and
other batches under the same numbers. A jump in revision would outrank its record, and still let its storage answer until it heard.
A new founding shuts it out at the connection.

Without a controller nobody knows all the nodes, so the command cannot tell each. It tells those in the record and the cluster file.
Any other, on being refused, asks why, and follows if it knows no later record than the one that was continued. A node moves by
rewriting its identity and restarting, so no role has to cope with a change of founding.

With teams of four logs, three empty disks can leave a team one member, where a witness takes two. The forced founding therefore names
the generation that it took over, and that one alone is ended on the word of whichever logs are left.

## Changing every address

The record names coordinators and logs by address, so after a move nobody could be found. The automatic cure is to look members up by
their disks' ids. It was not built, because a copied folder has the same id: two nodes would then vote for one seat, each for different
askers. `readdress` uses the machinery above instead. It demands every coordinator's disk, and continues from their latest *accepted*
proposal: a record can be chosen and acted on before any node has saved it as chosen.

## Shards without a copy

Three empty disks of five take a tenth of the shards with them, and a cluster that only had its coordinators back stayed unavailable for ever.
So `force-recover` has a second step, which is also of use alone. It rewrites each such shard to one new owner, which starts it empty, and
repair does the rest. Three new owners at once would each start at another version, and differ by the blind writes between.

The operator's command writes the map itself, under the distributor's own fence. Teaching the planner a kind of move without a source would have
put the one rule that destroys data among those that run unattended.

Not covered: a lost shard map, or a whole team of logs. Stores would then have to be reconciled at different versions, and a backup is the better tool.
