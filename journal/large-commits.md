# Large commits as freight

**As it stands:** a large commit's mutations go ahead in chunks of 256 kB, each sent when the one before has committed (de69ce2). The rests
between commits, and larger chunks, are now as [bulk-transport.md](bulk-transport.md) says. If they take over a second, the commit is sent whole.

## The problem

Beside one client that commits 10 MB in a loop, Quillbox's p99 rose 3.1 times if the values were large, and 6.6 times if they were
of 100 B. Its slowest saves took 91 and 221 ms. That was with a rest of seconds after each such commit ([admission.md](admission.md)).

We timed twelve commits through the pipeline: `neighbours --data 100MB`, 5 nodes and their clients on 8 cores, a real disk, at `bd1021a`.
These are usual figures in ms. Every transaction that is ordered later waits for all the rows but the last, and its reads for that one too.

| | 100 values of 100 kB | 72,000 of 100 B |
|---|---|---|
| the resolver | 0 | 8 to 25 |
| the proxy builds the batch, and encodes it three times | 9 | 10 |
| the logs receive and decode it | 14 | 15 |
| they write and sync it | 12 | 10 |
| they sift it, and storage receives it | 14 | 22 |
| storage applies it | 2 | **48** |
| in all | 51 | 120 |

## Options

- **Make every step cheaper.** No step but the last is worth much, and on a network that carries 350 MB/s the three copies alone take 86 ms. Not built.
- **Rest for longer.** About 13 s would hide it from the p99, but not from the slowest, and the next transaction would be too old. Not built.
- **Stage the bulk at one team of logs,** and have its batch refer to it. The batch must then get a number of that team, and the log needs
  frames that depend on other frames. Storage would still get it all at once, unless subscriptions learnt of it too. Not built.
- **Send it in parcels, inside ordinary batches.** Durability, tails and sifting then need nothing new. Built.

The proxy gives each batch as much as is due at 32 MB a second. After the last parcel the transaction goes to the resolvers, and its batch
says only that the parcels are *delivered*. Storage meanwhile puts the parcels' sets and clears into a segment that nobody reads, and on
delivery makes that the top of its window. A transaction that is alone goes whole, as before.

## Why it is safe

- **A refused transaction** has parcels in the logs, but no batch delivers them. Storage forgets them after a second.
- **Recovery.** A generation ends before the first batch that nobody has, so a delivery survives only with all its parcels. They are
  ordinary batches, with three copies each, in the old logs or in the tail. A proxy lives in one generation, and a freight is named by the mark of its first
  parcel. Storage sees only committed batches, whose marks are never used again.
- **Unknown outcomes.** The commit's id is in the delivering batch, like any other.
- **Restarts and shard moves.** What a server has kept is only a cache, which goes with its subscription. It keeps a freight only if that subscription
  saw the first parcel, so all were sifted by the present ranges. Otherwise it subscribes to those batches again. The parcels are then applied
  at the delivery's version under the usual rule, that a range takes only mutations above its snapshot. A prepared segment is used only if that holds for all its keys.
- **Trimming.** So a server at the trim point may need batches from before it. A proxy delivers parcels only within a second of versions from the first, and otherwise sends the
  transaction whole. The distributor tells logs to forget only what is a second older than the trim point.
- **Retired logs.** A second reader found that `status` and `exclude` let go of them once storage had all up to the tail, which may still deliver their
  parcels. They now count until storage has the tail too.
- **The disk format** of a batch gained a field. Old frames are still read, and their files are renamed so that an old build refuses them.

The simulator sets the threshold to 40, 200 or 2,000 bytes in three seeds of four. Of 1,000 seeds, 102 adopted a prepared segment, 114 asked for parcels again,
25 had prepared keys that they did not hold, and 2 took too long. Two mutants go with it: `commit-refused-chunks` and `read-part-of-chunks`.

Freight needs small commits beside it, so most seeds have none. One sweep (not committed) did without that condition, and made storage forget a quarter of its freights.
Its 3,000 seeds shipped 475,000 and asked for parcels again 615,000 times, with no wrong answer. Four servers found their parcels trimmed, and each was behind the trim point.
It did find a line of large commits in which none got through ([bugs.md](bugs.md)).

## Figures

`neighbours --data 100MB --cases "10 MB"`: Quillbox's saves beside one such client, against the seconds before. They kept 99% or more of their throughput in every run.
The machine was shared with builds and other clusters, and it shows. Each cell is one run: p99, and the slowest save. Targets: 1.5 times, and 50 ms.

| | where | values of 100 kB | of 100 B | one every |
|---|---|---|---|---|
| before | 8 cores, disk | 3.07, 91 ms | 6.62, 221 ms | 3.3 to 4 s |
| freight (`28747d1`) | 8 cores, tmpfs | 0.93, 32 ms | 1.34, 56 ms | 4 s |
| without the long rests, and traced | 8 cores, disk | 1.06, 56 ms | 2.17, 101 ms | 1.3 s |
| and a lighter delivery (`123580c`) | 8 cores; 16 cores, disk | | 2.67, 230 ms; 3.03, 276 ms | 1.3 s |
| **and the resolver's lists** (`5a59e38`) | 16 cores, disk | | 0.46, 26 ms, at half the usual load | 1.3 s |
| the same, at the usual load | 16 cores, disk | **1.18, 34 ms** | **1.26, 49 ms** | 1.3 s |
| | | **1.24, 47 ms** | **1.75, 51 ms** | 1.3 s |
| | | **1.21, 63 ms** | **1.81, 79 ms** | 1.3 s |

The traced run showed what was left of a commit of 72,000 rows: 5 ms to decode and validate it at the proxy, 5 to 17 at the resolver, and 10 to deliver it at storage,
all on one node here. Delivery went over every key three times. Now it checks one key for each range, counts traffic as parcels come, and skips watches unless one is
among its keys. The resolver keeps a long sorted list of keys as it came, and clients sort theirs (`resolver/lists.rs`). We did not time these two apart, and
the runs of `123580c` were not traced, so their 230 and 276 ms are unexplained.

**The slowest batches in the traced run came with shard moves.** So much writing makes the distributor split and move the range, and it lets copies go as fast as clients write.

**Nobody else pays.** Two runs each, before and after, on 8 cores and tmpfs. The later build has that hour's other changes too.

| | before | after |
|---|---|---|
| Quillbox at saturation, saves a second | 19,785; 19,523 | 19,331; 19,734 |
| for each server CPU-second | 4,836; 4,788 | 4,678; 4,901 |
| a lone writer of 10 MB, commits a second: values of 100 kB | 13.5; 14.5 | 14.0; 13.0 |
| of 100 B | 9.0; 8.7 | 9.0; 9.0 |

## At 99d2e1e

On an idle 32-core VM (AMD EPYC) with a real disk, the `release` build, servers on 16 cores and clients on the other 16. One run, with Quillbox at 10,600 saves a second, and a large commit every 1.3 s:

| values | throughput | p99 (1.5 times) | slowest save (50 ms) |
|---|---|---|---|
| of 100 kB | 100% | 1.19 times 13.8 ms | 41 ms |
| of 100 B | 99% | 1.38 times 13.2 ms | 45 ms |

## Left as it is

- Storage prepares parcels only up to the first that has a range clear or an atomic operation, and the proxy sends them only up to the first versionstamp. The rest
  is applied on delivery, at up to 48 ms.
- A large transaction beside others takes a third of a second longer, and so is likelier to conflict.
- Logs read each parcel once for every subscriber, without the sieve's index. That has not been measured in a large cluster.
