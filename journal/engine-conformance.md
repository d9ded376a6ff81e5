# One test for any engine

**As it stands:** `crates/engine/tests/conformance` runs a real engine against a plain model, on a file system of its own behind FUSE, and on ext4.
It knows an engine only by `Engine`, `Custody` and a function that opens a folder. `ENGINE_SEEDS=1..100` runs it for longer.

## The problem

The simulator never runs the real engine. Its power cuts were on ext4, at a few dozen random moments. There one file's sync commits the journal for all, which hides a missing one, and no write is torn.
An engine of our own could not be trusted on that.

## Options

| | verdict |
|---|---|
| Stand in for the C library's calls, as `bad_sectors.rs` does | It misses io_uring and direct system calls, both of which the engine uses |
| Record and replay a block device under ext4 | It tests what ext4 promises, which is more than a program may count on |
| Give the engine a file interface, and a faulty one in tests | RocksDB's C interface has none, and it would bind the next engine's design |
| **A file system in memory, behind FUSE** | Chosen. It sees every call, and keeps no more than was synced |

The engine is not stopped for a cut. The disk keeps a copy of itself before some calls, drawn evenly within each kind of call and file, and what a cut would have left is worked out afterwards. So rare calls are cut as often as common ones.

FUSE cannot tell a program the size of its sectors, so there that size only sets how writes tear and reads fail. Alignment is tested on ext4, on loop devices.

## What it notices

Each sync was removed alone, with `patches/engine-without-syncs.patch`, and the first seed was run.

| removed | fails |
|---|---|
| a value file's sync; the index's flush; the wait for that before a value file is removed | `power_cuts` |
| the sync of the stores' folder, and of the one around it, when a store is made | `power_cuts` |
| the sync of `DURABLE` | `damage` |
| the syncs of `CURRENT` and of its folder, when a torn change is undone | `recovery` |
| a header's sync, and its folder's; the syncs after a rename, an erasure and the removal of an owner file | `custody` |
| the sync of a new folder for leftovers, and both syncs of what is moved there | `leftovers` |
| the sync of a new value file's name | **nothing.** RocksDB syncs the same folder in each flush, before the index can point to that file. It stays, so as not to rest on that |

A claim's sync only takes blocks, and the probe's only tries the disk. Neither keeps anything, and they were not tried.

In today's engine it found both cases of [torn-manifest](bugs/torn-manifest.md).

## Wrong guesses

- That losing entries at random is enough. It missed a sync that matters only if one particular change of five is lost. `recovery` and `leftovers` lose each in turn.
- That most damage strikes a row. It often strikes garbage, so each kind is now tried until it has.
- That a disk with a megabyte free must fill. The collector kept up, so the room now shrinks to none.

## Not covered

A sync that fails and then succeeds, a sector that a cut garbles, writes that land in the wrong place, shared mappings of files, and stores of more than a few megabytes.
