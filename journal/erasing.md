# One gate erases

**As it stands.** Whatever destroys stored rows takes a `Permit`, and only `judge` in
[`storage/gate`](../crates/storage/src/gate/mod.rs) makes one. It is a pure function, it logs each permit with its grounds, and
[a model](../crates/models/src/erasing.rs) checks it in every interleaving. One request, `Holdings`, says what a node has in any of its stores.
A write-off erases nothing that is left: stores with such rows are set aside, for `ledgerline salvage`.

| what goes | grounds |
|---|---|
| a range that is no longer assigned | Two of the shard's nodes say that it is *sound*: assigned to them, and on disk in their live stores, not behind the trim point. One is enough if the shard has only one |
| the live store's files | It has dropped every range |
| the quarantined stores | For each of their ranges: the node's own live store has it; or, if the node is no owner, as for a range; or, if it is one, two others have also read it back |
| one value in quarantine | Its checksum fails, or another replica has read it since this one stopped answering for it |
| a range that is started empty | An operator's write-off names the range and this node |
| a [snapshot](snapshots.md) | Its record has ended or is gone, or it is the oldest on a disk that is short of room |
| a store that is set aside | An operator's command names it |

## The problem

Each place that erased had its own idea of proof, and each review found a hole between two of them: see the bugs from
[unassigned-last-copy-erased](bugs/unassigned-last-copy-erased.md) to [write-off-clears-kept-copy](bugs/write-off-clears-kept-copy.md). Three things were left at 7f152596.

- A map that had been read within the last 16 s was believed without a question. An owner that was paused for a few seconds dropped its range, although the new owners had been lost meanwhile.
- "Another node serves it" was taken for proof after a write-off, when the other node serves an empty range. That deleted three intact stores in
  [trimmed-past-only-copies](bugs/trimmed-past-only-copies.md).
- The write-off's clear reached, through the logs, any node that came back with the rows.

## The rules

**Withdraw, then ask.** A node stops calling a range sound before it asks the others, and the permit covers only what has not been assigned to it again since.
Of all nodes that erase, take the one that withdrew last: its witnesses answered after that, so they have not withdrawn and erased. The map only says whom to ask. So an old map,
or one that a forced recovery has set back, can delay erasing and never causes it. The model has no map at all.

**Answers count for 10 s.** No protocol can keep witnesses from being destroyed between their answer and the erasure. Two must be, within that time.

**A write-off leaves a record**, `\xff/write-offs/`, in the commit that clears the range. Every server subscribes to those keys. One that meets a record for rows that it has goes into quarantine before that
entry, and there seals the range, which no mutation then reaches. The gate reads the records after the answers, and never counts copies that are newer than a write-off for rows that are older.
Once the rest of such a store is proven elsewhere, it is renamed `kept-N`. So is a store with commits of a superseded history.

**There is one clear.** The command used to clear the range too. Now only the new owner does, so the write-off takes effect at one version.

## The counts

A mechanism is a piece of code that can conclude by itself that rows may go. Lines are those of whole functions, without comments, blank lines, types and tests.
On both sides, a function counts if it decides, gathers the evidence, puts the case, or answers another node's request for evidence.

| | 7f152596 | now |
|---|---|---|
| mechanisms | 11 | 1, with eight cases |
| ways to ask "who else has this?" | 4 | 1, and two ways to ask "can you read it?", by `Digest` and by `Get` |
| lines | 490 | 811 |
| those that only decide, with no I/O | none apart from the rest | 138 |

**The mechanisms are fewer, and the lines are not: they have grown by two thirds.** The 138 cannot be set against the 490, since those include the asking.

| lines | 7f152596 | now |
|---|---|---|
| the gate | | 138: `gate/mod.rs` |
| asking others | 78: `surplus.rs` | 91: `gate/inquiry.rs` |
| `assignment.rs` | 79: `track`, `follow_assignments`, `adopt` | 99: `track`, and all from `follow_assignments` on but `copy_again` |
| `quarantine.rs` | 108: `are_all_serving`, and `keep` to `others_read_start_of` | 137: `keep` to `have_others_read_back`. Neither side has `watch_free_space` |
| `unreadable.rs` | 61: `set_aside` and the last two | 60: the same |
| starting a shard empty | 46: `is_written_off`, `start_empty`, `look_up`, `new_owner_of` | 57: the same, `shard_at` and `clear_written_off` |
| answering | 41: `on_read`, `has_only_parts_of`, `inventory_report` | 102: `on_read`, `holdings.rs`, and the report's two `holding` |
| the command | 77: `survey` to `ends_of` in `write_off.rs` | 89: `is_given_up` and `of` there, and `is_lost`, `take`, `find`, `add`, `ask` and `left_of` in `census.rs` |
| new causes | | 38: `discard` in `set_aside.rs`, and `receipts.rs`. The review of snapshots is left out |

The growth is what the old code got wrong by leaving out: asking before every drop, write-offs' records, setting aside, and listing every store.
No part was found that could go without a change of behaviour. An earlier count of 430 and 606 was uneven: it had `track` and the command on the old side only, and types on the new side only.

**The eleven:** a fresh map drops a range; the same wipes the store; a timer ends that trust; one peer's scan restores it; so does a write-off's mark; the node's new store ends the quarantine; two digests do;
a checksum gives up a key; one peer's read does; a mark starts a shard empty; the command clears it on the word of scans.

## The cost

A drop now takes two reads of the map and one request to each of the shard's nodes. Bulk loads in the simulator's cost model, by `ledgerline-sim --seed N --nodes 16 --clients 4 --rate 100 --data MB`:

| MB/s | 7f152596 | with the gate | means |
|---|---|---|---|
| 400 MB, seeds 1 to 4 | 62, 57, 64, 61 | 56, 62, 61, 56 | 61.0 and 58.8 |
| 100 MB, seeds 1 to 8 | 56, 49, 59, 57, 49, 43, 42, 42 | 47, 57, 56, 42, 40, 41, 42, 42 | 49.6 and 45.9 |

The means are 4% and 8% lower, and single seeds differ by more than that either way. The newer build has the other changes of that day too. [On real processes](four-rules-cost.md), a load in key order is about 8% slower, and one at random no slower.

## Options

| option | why not |
|---|---|
| Believe a fresh map, and ask only after a start or a gap, as before | Two modes, a timer between them, and the first hole above. It had won because asking "costs a bulk load more writes", which was never measured. Asking takes three round trips, and a window is written five seconds later |
| Require a witness's disk to be as new as the eraser's | Disks lag by 5 to 10 s, each by another amount, so a move's drop would wait for up to 5 s. The logs have all that a witness lacks, as long as it is not behind the trim point |
| Require a witness to have applied all that the eraser has on disk | Owners fill up together, and one whose window is full applies nothing. Then no full disk could drop anything |
| Three witnesses | A node that was replaced would keep its store for as long as any one owner is down |
| Copy only the written-off rows to a file, and erase the store | It needs room, and a store that can be read. A rename needs neither. The price is that a set-aside store keeps all its space until it is discarded |
| One scan for each shard, as before | 28 s for 10,000 shards in the simulator, by which time the first answers were stale. Now each node is asked once |

## Wrong guesses

- The records were first read with the map, before the answers. A blank owner can become the new owner in between, and then calls an empty range sound. The model keeps that as `WriteOffsAreReadFirst`.
- The new owner seemed safe from its own record. But if it crashed after its clear, and its disk still had the range from an earlier stay, it sealed that and had nothing:
  `a_write_off_ends_only_when_its_shards_have_been_copied` failed on seed 7. Before, such a crash lost the shard again unless the disk happened to have it. Now the only owner
  [replays the range from the logs](../crates/storage/src/copy/replay.rs), beginning at the record's version.
- With old and unsound answers kept in every scenario, the model of the quarantine did not end within minutes. They are now kept in one scenario, and dropped at once in the others.

## The model

Three nodes, of which two erase. It has restarts, any change of assignment, answers one by one, lost disks, old disks, taken addresses, quarantine, unread damage and a write-off.
Each of eleven conditions, when removed, gives a history in which the last copy is erased, of 8 to 15 steps. It does not cover a single unreadable value, which `deferred_keys.rs` has stories for.

## Limits

- A store that cannot be opened has no known age. So once a cluster has had a write-off, such a store is always set aside, and takes space until it is discarded.
- Write-offs of earlier releases left no record.
- A new owner replays at most a quarter of its window's memory from the logs. If more was written between its clear and its crash, the shard must be written off again.
- Salvaged rows are as old as their store. `salvage load` cannot know that a key was deleted afterwards.
