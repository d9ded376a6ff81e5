# Foundings, and going on without proof

**As it stands:** each `init` begins a *founding*, whose id is in every cluster state, data folder and connection. Processes of different
foundings refuse each other. Coordinators stop when three of them are empty or lost, and `force-recover` then continues from what is
left as a child founding. Each founding names all its ancestors, and where it left each. One pure function, `Founding::compare`
(`protocol/src/lineage`), says what one is to another. A process that has heard of a successor or a rival of its own founding stops for good,
and keeps its data. `ledgerline history` lists such histories, reads one out, or takes one back. A clone stops nobody.

## The problems

The first two were found in a review of 1aea678, and are now stories in `crates/sim/src/staged/foundings.rs`, on 40 seeds each.

1. Erase the seeds, run `init` with the same cluster file, and start a node that was not erased. Its record had the higher
   revision, so the new cluster adopted it, and could delete its own logs as unwanted. The only identity was the cluster file's.
2. Two coordinators miss a recovery, and the other three come back empty. "All five have answered" counted as proof, since at most
   two disks are promised to go bad. An acknowledged value read as the one before, and nothing said so.
3. At 7f152596, the machines that `force-recover` did without had only been off. They booted, and were the majority of the seeds, so new
   clients read and wrote the dropped history: [dropped-history-returns](bugs/dropped-history-returns.md). The fence kept two foundings apart, and did not say which should serve.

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
would capture any that is erased later. So clients and blank nodes ask their first five seeds, rule out each founding that
any answer supersedes, and follow the majority, or after 300 ms the most that answered. That costs a new client one more round trip, once.
If a seed is silent, it costs another and 10 ms, since the minority may be the successor. A later answer still stops the client.

**A client that outlives its founding** fails for good. It could start afresh, but its application has cached versions, versionstamps
and beliefs about data that no longer exists.

The id is a hash of the first coordinators' boot ids, not a fresh random number. Two `init`s at once were harmless before, because they
made the same record. With random ids they would split the seeds.

## Which founding serves

A branch records its parent, the revision that it went on from, and the parent's last batch that it keeps. The child's first recovery decides that batch,
so coordinators compare foundings by id alone. A branch is of one of three kinds:

| kind | made by | the parent |
|---|---|---|
| replacing | `force-recover`, `history choose` | is superseded |
| beside | `readdress`, and a `force-recover` that shares no address with its parent | has moved, or goes on |
| read out | `history read-out` | stays stopped, and no newcomer joins the child |

Two that replace the same parent are rivals, and both stop. An operator's choice is one more founding, which lists those that it overrules.
So no stop is ever undone, no message can arrive too late, and choosing again needs no other mechanism. A test grows every tree of four branches, and checks that both sides of each pair agree.

| option | why not, or why |
|---|---|
| The deeper or the newer of two wins | Each rival has acknowledged commits that the other lacks, and clocks decide nothing else here |
| Only newcomers compare | Clients that were running all along go on committing to the dropped history |
| A stopped node exits | A supervisor restarts it for ever, and nothing could say why it is away, or found a child on its data |
| A stopped node restarts without roles | One more mode. Roles talk by messages even within a node, so refusing each caller that names a founding stops them all, for one more atomic load a frame |
| A founding supersedes its parent only once it has committed | An abandoned command could then stop nobody. But the parent would acknowledge commits after the operator's yes, and lose them. The stop comes at once, and `history choose` undoes it |
| A founding is a rival from the start | A command that is interrupted and repeated would stop the cluster. One that has committed nothing gives way instead |

**The window after a boot.** The successor's coordinators tell the former addresses twice a second, but a cluster recovers from a power cut in less.
Waiting for that at each start would slow every restart. So each node remembers its last 32 coordinators and logs, and a coordinator asks those and its seeds before it stands for election.
A forced recovery needs a log of the generation that it continues, so the successor has one of those addresses, even if no cluster file names it.
The contacts matter once the old history has replaced those members, since until then it dials them anyway. Silent contacts cost that start 300 ms.

**Clones.** A copy of a disk cannot be told from the disk, so the kind must come from what the operator did.

| option | why not, or why |
|---|---|
| A new cluster id | It is in the cluster file, the certificates and every store, and a cluster that has only moved would need all three changed |
| The parent goes on if it still has the disks that the child began with | Whether it sees them depends on the order in which its machines boot, and a stop is for good |
| A flag | A drill that forgets it stops production |
| **A child that shares no address with its parent is beside it** | Then no client or node of one comes upon the other. The plan says which kind it is |

A node follows a child beside its founding only if its own seeds have. Before, an original that dialled an address which the clone had taken could lose its nodes to it.

**What no system could do.** A history that can reach no node of its successor, and that none can reach, sees just what it would if those machines were off.
It has a majority, and must then serve. So it acknowledges the commits of clients that are cut off with it, until the first contact. Those commits are kept, and can be read out.

**Mechanisms.** Which founding a process may join, follow or serve was decided by three tests that knew nothing of each other: equal ids, the seeds' majority, and the parent's revision.
None covered a successor, a rival or a clone. All three remain, under `compare`, and its sibling `compare_at` tells a store whether its commits were kept: see [the bug](bugs/unread-batch-passes-for-same.md) that guessing caused.
So this rule deletes little, and adds what was missing:

| lines, without tests | 7f152596 | now |
|---|---|---|
| the types and the comparison | 27 | 280 |
| joining, refusing, saving and planning | 555 | 817 |
| telling other histories | 0 | 134 |
| the stored layout | 3 | 122 |
| `ledgerline history` | 0 | 282 |

Feeds and backups keep their own names for a history: a position names a generation, and a manifest an announced epoch. Both are finer than a founding,
and also tell apart a cluster whose disks were all put back in time, which keeps its founding. Logs are named by their generation too. The leap of versions stays, for bare versions and versionstamps.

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
Any other, on being refused, asks why, and follows if it knows no later record than the one that was continued, and [holds nothing beyond the branch point](bugs/late-node-drops-its-commits.md). A node moves by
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
