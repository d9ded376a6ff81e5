# Snapshots by hard links

**As it stands.** A snapshot is a record among the system keys. Each storage server ends a segment at its version, and once the engine has that segment, hard-links the
engine's files into a second store. Snapshots do not move: a client asks all nodes what they have. [The guide](../docs/snapshots.md) has the rest.

## The problem

A transaction has five seconds, and an export of 1 GB by one failed at 515 MB on every attempt. A cluster that never exports must not pay for the cure.

## The options

Only the chosen ones were built, so the others have reasons and no figures.

| to keep old rows | verdict |
|---|---|
| Versions in the keys, as in CockroachDB and TiKV | Every write and scan pays, always |
| Undo records | Our writes do not read what they replace, and a range clear would copy its range |
| A reference to the engine's index in memory | Lost at a restart |
| **Hard links** | Nothing is done until a snapshot is asked for, and then no row is copied |

| when to link | verdict |
|---|---|
| At once, after writing the window early | Every transaction under way would become too old |
| At once, with the unwritten window added to the snapshot | Writes ten seconds of commits twice, on all nodes together |
| **Five seconds later, when the segment is due anyway** | The window answers meanwhile, and the logs make the snapshot durable from its commit on |

| to find a copy | verdict |
|---|---|
| The shard map at that version | It names addresses that `readdress` changes, and owners that may have been rebuilding. It would need three more copies of its own |
| **Ask every node** | One request a node for each reader, and again when a copy fails. Too many for thousands of short-lived readers on a thousand nodes |

Reads have a message of their own, with the snapshot's random nonce. Reusing `Get` and `Scan` would have put a lookup on every read, and after `force-recover`
an ordinary read could have met a dropped history's snapshot at the same version.

## What makes it safe

A read is exact by the rule that every store keeps: the snapshot's own manifest must be at the version, and have the range from then or earlier. Copied chunks, heavy slices and early clears
that overtake the segment are all ahead in that manifest, and so are refused. The other rules only keep copies from being lost.

| rule | mutant |
|---|---|
| A snapshot answers only for ranges that it had by its version | `snapshot-serves-later-ranges` |
| The journal's segment is closed before it is linked | `snapshot-replays-later-writes` |
| None is taken of keys that a restore has locked | `snapshot-of-locked-keys` |
| The segment has a row that names the snapshot, so a server that crashes before linking still does. A note in the manifest would have changed its format | `snapshot-forgotten-by-a-crash` |
| A server keeps a shard that it has lost until it has saved every earlier snapshot. Having applied that version is not enough, since a new copy of the range can overtake the segment | `snapshot-surplus-dropped-early` |
| The gate erases one only if the records, read after it was saved, lack it, or if the disk is short | `snapshot-erased-unasked` |
| A machine with one is not safe to remove | `snapshot-machine-safe-to-remove` |

## Figures

At 555b6ee3, on one shared 32-core machine, with nine nodes of 256 MiB on loopback, by `scripts/measure-snapshots`. All are far below the sizes and times that matter.

With `export faults --size 1GB --rate 3000 --churn-seconds 15 --scan-seconds 80`, once:

| | |
|---|---|
| Create, and read one row, as two commands | 38 and 47 ms. With 400 to 700 MB it was 30 to 49 ms |
| Export of 3.4 million rows as Parquet | 1.5 s with the first opening, and then 1.2 s: 690 and 870 MB/s. `fio` read 543 MB/s in random 4 KiB blocks, and 2,829 MB/s in order |
| The same as JSON lines | 3.2 s |
| The same as one Parquet file, with two nodes dead | 5.8 s. How much of that is the joining was not measured |
| One Python scan of 80 s beside the main job, while two nodes were killed and their shards repaired | Exactly the rows of its moment. DuckDB read the same from the export |

With `cost --size 400MB --rate 12000 --seconds 6 --churn-seconds 1 --rounds 1`, three times: the p99 of saves in the median second, and in the worst, in ms.

| none | one made and held | scanned at 40 MB/s | deleted |
|---|---|---|---|
| 7.0, 10 | 8.2, 10 | 6.6, 15 | 8.2, 13 |
| 9.1, 55 | 6.3, 9 | 7.0, 13 | 7.2, 11 |
| 6.1, 8 | 8.1, 10 | 12.7, 33 | 10.1, 37 |

**This neither shows nor refutes the aims of 5% and 15%:** the two columns without a snapshot differ by up to 66%. A first try beside running compilers was noisier still,
and worse for the scan: 17, 55 and 20 ms with none, 13, 19 and 22 held, and 41, 20 and 136 scanned. The cost with no snapshot was not measured against the build before.
By reading, it is a lookup in an empty map for each batch, one more range in each subscription, and one more read in two background transactions.

### At full size

With `faults --rate 500 --churn-seconds 30` at d05f20d9, once: eleven nodes of 512 MiB, with their data in memory, on overbooked cores. To fit in 25 GiB, the dead nodes' folders were removed, and the export went to a folder of parts.

| | |
|---|---|
| Create, and read one row | 52 ms |
| One Python scan of 600 s beside the main job. Storage nodes were killed after one and two minutes, and their shards repaired | Exactly the 5.21 GB of its moment. The job's audit passed |
| Export of those 16.9 million rows as Parquet, with both still dead | 12.8 s. DuckDB read exactly those rows |

### Memory

An open snapshot's engine was outside the budget. Three nodes of 256 MiB had 300 MB of Quillbox, full caches and eight snapshots, which were all exported at once. The job alone peaked at 227 to 229 MiB.

| | the largest node's peak, MiB |
|---|---|
| d05f20d9 | 341 |
| The live engine first frees what each borrows ([`loans.rs`](../crates/host/src/loans.rs)) | 320 and 314 |
| Also, all share one set of threads, and a small node gives smaller answers | 230 and 229. With 128 MiB, 119 |

The loan seemed to be the whole cure, and was a fifth of it. With it alone, eight exports of one snapshot took 234 MiB, so the rest was in what each engine had of its own: the allocator keeps megabytes for every thread.

## Wrong guesses

- A transaction that was given its own snapshot's version seemed easy to accept, by comparing with the version that it had. But under `LEDGERLINE_SNAPSHOT` it may have none yet. The comparison now waits for the lookup.
- A snapshot seemed to need a mode of its own in the engine. Once a quarantined store could replay in little memory, it was just that.

## The review

Somebody who did not write it found no wrong row, and no loss of a live one. A new story takes snapshots among chunked additions, an exclusion and power cuts, and compares
every copy with the commits up to its version. It passed 62 seeds. Early clears, deferred keys, ingestion, quarantine, forced recovery, retry loops, resumed exports,
and each place where the engine reuses or shortens a file were checked by reading. It found [one bug in `export`](bugs/export-replaces-a-file.md), and that a snapshot of a prefix lacked the notices of restores, without which a record store's sync fails.
Every snapshot now has those too, which costs it up to three more nodes. Reading the present notices would have spared them, but a layer behind the C API reads through its own transaction.

## What is weak

- A copy that is lost is not made up. That includes one whose owner was rebuilding, or whose disk failed during the linking.
- A prefix saves nothing on a node that has any of its keys, since all files are linked.
- A snapshot's first opening replays the journal in an eighth of the engine's memory, and never merges the runs that this writes.
- One scan has one request under way. Only `export` reads in parallel.
- `export` cuts its parts by the live data's sizes. Keys that have been cleared since the snapshot become one long part.
