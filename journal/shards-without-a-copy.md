# Shards without a copy

**As it stands.** A shard is *stranded* while no running owner or destination reports a whole, durable copy that the logs reach back to.
While any is, the distributor holds back everything that could cost it its way back (`distributor/plan/stranded.rs`):

| what | while a shard is stranded |
|---|---|
| the trim point | stays |
| that shard | keeps its owners, destinations and bounds |
| its owners and destinations, other nodes at their addresses, and nodes on their machines that own nothing yet | get no shard. Moves to them are called off |
| balancing, merging, handoffs | wait |
| repairs, and moves off a full disk | go on, to other nodes |
| the logs | grow until commits are refused. The last quarter of the reserve is then kept for the write-off |

Nothing is stored. A server that has not answered has no copy, so a new distributor holds back from its first turn.
It ends when a copy returns, or when an operator writes the shard off.

## The problem

An outside check started a shard's three owners without their volumes, and mounted them again a minute later. No disk had failed, and rows were lost in two ways:
[trimmed-past-only-copies](bugs/trimmed-past-only-copies.md), 4 runs of 4, and [balancing-onto-blank-owners](bugs/balancing-onto-blank-owners.md), 5 of 13.
Both come from one assumption: that a node which has come back empty has lost its disk. The two cannot be told apart, and only an operator knows.
While one copy lives, the difference costs nothing. With none, everything that follows from the assumption must wait.

## Why the trim point is safe

It never passes the durable position of any server in the map. It moves only in a turn in which each shard has a server that reports it whole.
That report and that position come in one reply, so the store that made it can catch up. If all three owners stop together, it stays below all three stores.
If they go one by one, it stays below the last, and the earlier ones may be too old, as any replaced copy is.

## Options

| option | verdict |
|---|---|
| Count an owner's position only for what it holds | Then one owner that is refilling holds the logs for its whole repair, or else nobody does. It is the same rule, stated for each owner, and it says nothing of moves |
| Store each shard's last whole position in the map | A write for each shard and step. A position that has not moved is the trim point itself |
| Stop every move | Three full disks could never heal, and the shards that had two of the three owners would stay at one copy for the whole incident |
| Bar every node on those machines | In a cluster of three machines nothing could be repaired. So nodes that already own shards there stay open to repairs, which only add to a copy that lives |
| Use `copies_min == 0` | It is also zero for owners whose disks are full, or that are stuck. Those have the shard, and trimming up to their positions may be what makes room |

**A wrong guess.** At first only live stores counted. `an_outdated_second_store_in_quarantine_answers_nothing_and_holds_back_no_logs` failed: with one row unreadable on all three disks, no rebuild ends,
and one bad row would have filled the logs. So a shard is not stranded if *every* owner keeps it up to date in a quarantined store. One such owner is not enough, since another's intact volume may be away.

## Room for the way out

The write-off has system priority, so full disks do not refuse it. But an idle cluster commits four empty batches a second, and each takes a block of every log: 16 kB a second.
That uses the last 128 MiB in 2.3 hours, and the whole reserve in nine. Then no log can write, and `force-recover` cannot commit.

So once the space is spent while a shard is stranded, nothing commits unasked. The distributor stores no samples and reviews no holds, the backup's worker waits, and the sequencer makes empty batches
only for three windows after a real commit, which storage needs to make it durable. Reads of other shards go on, at the last version. `status` says that it waits for room.

The first story waited only two minutes, and passed without the rule: logs last that long by moving from disk to disk. At four minutes it failed with the rule too, since the review of holds noted the version every few seconds.

A ballast file lost: the logs would first fill to the last block, which stops reads too, and the command would have to reach them with no pipeline. Slower empty batches only move the deadline.

## Cost

- The logs grow for as long as the incident lasts, and so does their index in memory, by about 100 bytes a batch. Holds are broken when room gets short, as before.
- If the only spare nodes are barred and there is no fallback server, other shards stay short of a copy until an operator acts.
- A turn looks at each team once, and at one stranded shard of each. Only the summary counts them all.

## Checks

`plan/tests/stranded.rs` has the planner's part, with a new distributor every ten seconds, and `staged/incidents/stranded_shards.rs` whole clusters.
The mutants are `stranded-shard-trimmed`, `stranded-owners-get-shards` and `stranded-logs-fill-up`. On eleven and fourteen real nodes, the outside check's three recipes got their rows back.

## Whose a log is

Every request to a log names a generation, whose id has 64 random bits, so no foreign batch was ever served or counted in a seal. Three things did go wrong: [foreign-log-counted](bugs/foreign-log-counted.md).
A segment has one writer, so its file name now gives that process's founding and boot (`log/segment_name.rs`). A header in the file would need a read, and could be on a bad sector.
A log under another node id is still believed: it may be the last copy of a commit, and a copy of a teammate's log is no worse than an old disk.
