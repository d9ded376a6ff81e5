# Large commits as freight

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
25 had prepared keys that they did not hold, and 2 took too long. Two mutants go with it: `commit-refused-freight` and `read-part-of-freight`.
