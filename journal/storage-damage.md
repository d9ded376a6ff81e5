# What to do with a bad block

**As it stands:** a damaged or outdated store is quarantined, and goes on answering while a fresh one is filled. It is discarded when the fresh one is complete or, if the disk has no room for both,
on the word of two intact replicas (`storage/quarantine.rs`). Data that is intact but not understood [stops the node](disk-formats.md).

## The problem

One bad checksum made a server wipe its engine. With a different bad block on each replica, a single
`ledgerline check` would thus destroy all three, although every row was still readable on two. The
simulator's storms never showed it, because they damage at most two machines at a time. A server that
had fallen behind the trim point wiped too, though an old copy is better than none.

## Options

Only the last was built. The others were dropped by reasoning.

- **Copy just the bad range again, in place.** The bad block stays in its file, and RocksDB stops
  taking writes when a compaction meets it.
- **Keep serving, and let the distributor move the shards away.** That needs spare machines, and a
  cluster of three has none.
- **Keep serving, and wipe once others are whole.** With three damaged replicas, nobody ever is.
- **Set the store aside, and fill a fresh one beside it.** A second server runs on the old store, without
  compactions, and is one more source for copies. The old store goes when the new one is complete, which
  is a local fact. The distributor needed no change: it sees an owner that lacks its shards.

The price is room for two stores, and some memory beyond the budget (not measured). A node over half full
would have filled its disk and stopped commits, where wiping used to cure it. So when space is short,
copying halts, and the old store goes on the word of two intact replicas.

Two details matter when all sources are damaged. Their bad blocks may fall in one chunk, so after a
failure a copier asks for a single row, and grows its chunks again. And an atomic operation on an
unreadable key would stop the old store's stream, so that key becomes a hole in what it holds.

A server that has been emptied still wipes. It has no shards by the map's word, and the distributor
removes an owner only when three others hold the shard durably.

## What is left

- Rows that are bad on every replica leave their servers rebuilding for ever. No command gives them up.
- If the fresh store is damaged before it is complete, the copying begins again. [Both then answer](bugs/second-stores-not-repaired.md).
- An outdated store cannot be put back in service by a command.
- Nothing scrubs by itself.

## What erases rows

This was so at 7f152596. The first four rows now go through [one gate](erasing.md).
Each place in storage, a node's start and the engine that destroys rows or files, and the word that it goes by.

| what | on whose word | if that is stale, or of another history or cluster |
|---|---|---|
| a dropped range, and the wipe after the last | the shard map | [checked with the owners](bugs/unassigned-last-copy-erased.md) after a start or a gap. [Destinations keep their places](bugs/destination-erases-last-copy.md) |
| discarding the quarantine and what was set aside | the node's own new store, or two others' disks, for what is assigned | the same check for what is not. [Words of memory do not count](bugs/discard-on-word-of-memory.md) |
| starting a shard empty | an operator's mark | [it is used once](bugs/written-off-shard-cleared-twice.md), by one life of the server |
| giving up a key in quarantine | its checksum, or a replica that reads it now | [never both](bugs/key-given-up-by-both.md), and [no timer](bugs/last-copy-given-up.md) |
| a chunk's clear of its range | a drop that was already decided | as for the drop |
| the stream's clears and sets | the logs | a store of a dropped history is quarantined first, and [its ranges sealed](bugs/dropped-slices-erase-older-rows.md) |
| opening: tables and values that the index does not know | `DURABLE` and the `MANIFEST` | [inspected first](bugs/damaged-store-deleted.md), or [set aside](bugs/old-manifest-cut-short.md) |
| the collector's removal of value files, and `trash` | the store's own index; a rename that was already decided | never in quarantine; not looked at anew |
| saving an identity, and renaming the label | the label, or the seeds | a wrong id erases nothing that others lack. [An unknown store is moved away](bugs/guessed-id-erases-store.md) |

[A store's header](store-identity.md) names its cluster, node and history, and only a node's own stores are ever erased.
