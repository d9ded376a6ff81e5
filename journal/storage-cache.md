# Pages in front of the engine

**As it stands:** the pages are gone, since [the engine keeps its own index in memory](storage-loop.md). They were sorted, stood in front of the engine behind its own interface, and also knew what was absent.
At first each had all the engine's rows of its range, as below. Later [a page could know only some](storage-cost.md#rows-share-pages-9c74678), and with data beyond memory held [only what was read](beyond-memory.md).

## The problem

For each server CPU-second we did 0.94 times FoundationDB's point reads and 0.67 times its scans, against a target of 2.
A profile put half of both in RocksDB, with every block cached: about 6 µs of a 12 µs get, nearly all of it cache misses in
a filter, an index block, the block cache's table and a data block, and 30 µs of a 60 µs scan, in its stack of iterators.
To meet the target a whole scan of 100 rows may cost 19 µs, so no tuning of RocksDB could do.

## Options

| | why, or why not |
|---|---|
| RocksDB's row cache | Not built. It does nothing for scans, and forgets a file's rows when that is compacted. |
| An engine of our own, with no memtable | Not built. It would also make writes cheaper, but a scan would still merge runs, and we would own the crash safety and the checksums. |
| One multi-version tree for the window and the cache | Not built. One search instead of three, but the event loop would again touch each mutation three times. |
| **Whole ranges, as sorted pages, behind the engine's own interface** (`35abafd`) | A read is one search, or a run through memory. It wraps the simulator's engine too, so the simulator runs it. |

A page holds all rows of its range, so it also knows what is absent. That gave two things that we had not set out for:

- **Deletes of keys that the engine never had are dropped.** We had tried this with RocksDB's filters, where asking cost what it saved.
- A range clear of a few rows becomes a few deletes, without a read.

A write is taken into the pages on the event loop, in steps of 50 µs. Doing it on the engine's thread would need locks, or pages
that are shared and counted, and the simulator could not run it. The price is 100 ms of extra work on the loop every five seconds.

## Numbers

One server without a network (`benches/storage`, 100 MB), side by side, in µs of CPU a save:

| | event loop | engine's threads | total |
|---|---|---|---|
| before (`a52771f`) | 28.5 | 9.6 | 38.0 |
| with pages (`35abafd`) | 20.3 | 7.3 | 27.6 |

On five nodes, on a busy machine and with data on tmpfs, Quillbox gained only 6 to 12% for each CPU-second, since its reads mostly
hit the window, and scans gained 78%. With fewer copies of a scan's rows (`9eececb`) and the client's changes, twelve nodes did
21,900 transactions of ten reads for each CPU-second, and 33,000 scans, where they had done about 7,400 and 17,000.
[loopback.md](loopback.md) has the final figures.

## Data beyond memory

The cache takes its quarter of the memory from RocksDB's block cache, which suits such data better, as it is filled by reads that
happen anyway. So once the cache is full, it fills at most one range for each 1,024 reads. Four nodes with data five times their
memory, in the 40 s straight after the load, one run each at `2383b49`:

| | saves a second, roughly | CPU-seconds in cold reads, load included |
|---|---|---|
| no pages, and the old block cache | 1,400 | 79 |
| pages; RocksDB caches the blocks that it writes | 1,150 | 60 |
| **pages; it does not** (`4da62de`) | 1,300 | 57 |

So pages cost up to a tenth here. Compaction took half of all CPU in each run, which is for [storage-engine.md](storage-engine.md).
Those rare fills have since given way to pages of exactly what was read: see [beyond-memory.md](beyond-memory.md).
With data in memory, not caching written blocks also saves 200 MB on each node.

## What went wrong

`ledgerline check` compares replicas to find damage, and at first it read the pages and never the disk. The pages also hid the
engine's slow paths from the simulator. A review found both (`5093c34`).
