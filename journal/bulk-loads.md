# Bulk loads

**As it stands:** a load is placed by ordinary moves, made while there is almost nothing to move. Writes at random are spread in
the first second or two. Writes in key order have their *growing end* cut off and handed to the lightest team. There is no bulk path beside
transactions, and no ingestion of table files. A load that outruns those moves is slowed for them, during its first seconds.
On 16 cores and one real disk it does 109 to 133 MB/s. On 120 servers it is even [in the simulator](#a-large-cluster-again).

## The problem

Loading 7 GB wrote 230 GB, and left three nodes with three times the data of the others. A timeline of each server's bytes showed why. The planner
had decided on the right moves within a second, but a hundred of them then stood still until the load was over. The first team was behind, and
every chunk of every copy waited for it to reach the destination's version. So did every look at the shard map, which the same team held.

## What was tried

`ledgerline-bench load` or `bench bulk`: ten storage and six pipeline nodes of 256 MiB, on tmpfs, on a 32-core machine with a load average of 30 to 120. One run
each. Trust the bytes more than the times. *Unevenness* is the fullest server over the mean, from the first gigabyte on. The rows between the first and the last
were never committed by themselves, and all but the last are with the old engine, which wrote about four bytes for one.

| | at random: unevenness; moved | in key order: unevenness; moved |
|---|---|---|
| 1aea678, 2 GB, loopback | 2.48; 2.4 GB | 3.90; not at rest 12 s later |
| the source picks each chunk's version | under 1.1 in two runs of five, and 2.1 to 2.9 in three | |
| and the empty user shard leaves the map's team; sixteen copies at once; handoffs | 1.6 to 2.0 | 2.48; 9.7 GB for a load of 2.5 |
| and a dropped range can be copied again at once | 1.05; 0.1 to 0.2 GB of 1 | 2.45; 3.3 GB |
| and a handoff is cut again where its copies begin | | 2.29, then 1.86 with the syncs mended |
| **and only what the window touches waits (d56f8af)** | **1.10** | **1.51** |

At d56f8af, with a round trip of 1 ms, through the C API, 2 GB:

| | MB/s | unevenness | bytes that storage wrote for each of its data | files over data |
|---|---|---|---|---|
| at random | 142 | 1.10 | 1.47 | 1.36 |
| Quillbox's folders | 122 | 1.04 | 1.46 | 1.28 |
| in key order | **96** | **1.51** | 1.70 | 1.43 |

1aea678 wrote 9.4 bytes for one at random. Much of that gain is the new engine's. On tmpfs and loopback it was no slower, at 110 and 161 MB/s:
it left the moves for afterwards. These loads have not been timed on a real disk.

- **Letting the source pick the version** was not enough. The cluster either got ahead in the first second or never did: in one bad run, 200 looks at the map took 137 s between them, against 6.
- **A server that had dropped a range could not copy it again** until the drop had left its window, 5 to 10 s later. In key order, the end of the keys comes back
  to each server every few seconds. A drop now clears nothing until its segment is written, so a chunk can take its part over (`store/drops.rs`).
  One deleted key, the one with which `dev` tests a new cluster, then still barred all three founders, and cost us a long search. So now the window is written early for such a key.
- **Handing off the growing end by a whole move failed.** By the time that the destinations began, tens of megabytes lay beyond the cut, and they copied no
  faster than the writer wrote. They now take the far end first, and the planner leaves the rest where it is.
- **Finished copies waited up to five seconds for a sync** whenever more were on the way, by a rule meant to save syncs. They now share one only with a copy that is already queued.
- The simulator found that a large drop could fill the window with deletes from the size sample, while nothing was frozen that could leave it.

Not built: **cutting ahead of the writer** by extrapolating keys, which would write nothing twice but fails for decimal and many other encodings; and
**moving table files**, since a shard is no longer a set of files once values are kept apart from the index.

## On separate machines

VMs with a round trip of 2 ms or more, whose tunnels use their own cores. Storage had one core and the pipeline two. A build just before d56f8af, one run each, with no audit.

| storage + pipeline | load | MB/s | unevenness |
|---|---|---|---|
| 12 + 6 | 2.4 GB at random | 96 | 1.08 |
| 12 + 6 | in key order, 1.8 GB by the end of the run | 62 | 1.44 |
| 120 + 16 | 4.8 GB at random | 178 | **12.4**, and 10.2 at the end: 1.2 GB against a median of 92 MB |

An earlier run on 120 had reached only 3.9 GB after 42 s, at an unevenness of 6.3. 1aea678 had left 3 GB against 20 MB. Every run had ten or more recoveries;
in the one that we looked at, saturated nodes were judged to lose packets.

On 120, some 300 moves never ended while the load went on. The fullest server was still being written 50 MB/s, and even after the load it shed only 45:
each shard leaves for three new owners, and one core and its tunnel must send it all. The planner's model, in which any move takes a second, stays under 1.5.
**The next thing to try** is to slow the load while a server is far over its share and most of its data is seconds old, so that moves can overtake it.

## A large cluster, again

The simulator's cost model now reports its load: `ledgerline-sim --seed 1 --nodes 136 --clients 16 --rate 100 --data 1500`, which takes 19 GB of memory. Unevenness is
from half of the load on, by statuses that are up to a second old. One seed.

| | 10 Gbit/s, 1 ms: MB/s; unevenness | 1 Gbit/s, 2.7 ms |
|---|---|---|
| before | 303; 3.59, with 1.2 GB | about 160; 2.6 at the first gigabyte |
| the load is slowed while a server has over half a fair share to give away | 303; 3.86, with 1.2 GB | 135; 2.73, with 1.2 GB |
| **and a growing end must be written at 1 MB/s** | **263; 1.42** | **132; 1.22** |

Slowing the load was our guess from the VMs, and alone it did nothing. The probes showed why: eleven handoffs, in a load that has no key order. The first shards of a large cluster have half a
megabyte, which is a few transactions, and each of those is in key order. Every false growing end was taken to have 31 MB, four fair shares, and the slack that is allowed for handoffs then stopped all balancing.

The simulator never showed the VMs' twelvefold, where the first team was also saturated and the cluster kept recovering. We kept the slowing for that case, by this argument: a team that holds a share *f* of the keys
of *L* bytes, and sends *S* bytes a second, lowers *f* by *S*/*L* a second. So the moves end only if they end while *L* is small. We did not run the second change without the first.
It acts only while all data is over twice its mean of the last ten seconds, so it ends by itself, and a cluster in service that gets new machines is not slowed (`distributor/plan/filling.rs`).

On one idle VM, with ten storage and six pipeline nodes of 256 MiB on 16 cores and one disk, 1 ms apart: `ledgerline-bench load --data 4GB --memory 256MiB --pipeline-nodes 6`, one run each.

| | MB/s | unevenness | bytes that storage wrote for each of its data | files over data |
|---|---|---|---|---|
| at random | 133 | 1.07 | 1.38 | 1.24 |
| in key order | 110 | 1.33 | 1.59 | 1.41 |
| Quillbox's folders, with `--threads 4` | 109 | 1.05 | 1.41 | 1.14 |

The real-conditions benchmark loads 7 GB of those folders under its memory limit, and there we get **90 to 97 MB/s**. The 97 had twice the client threads, so the limit is in the servers or the disk. By our arithmetic that is then written at about 800 MB/s.

## What holds a load in key order below 150 MB/s

Nothing was changed for this. One run of `--ascending 1` with 4 GB, as above, did **116 MB/s**: about 165 for its first 12 s and last 6, and 65 in between, when hardly a shard was moving.
That VM's disk takes only 300 to 550 MB/s for some seconds in every 36, which would fit seven copies of 65. We did not check that, and one event loop was full then too.

A run on tmpfs, with three runnable threads for each core, showed another loss. Storage fell behind the logs, one handoff did not end for eight seconds, and six servers each took 500 MB in place of three.
A growing end is not cut again while it moves, so nothing bounds that.

## Not done

- A load in key order stays with a team for at least 31 MB. So on 120 servers it cannot be within 1.5 times the mean until there are several gigabytes.
- Loads in descending order have no handoffs, and are spread by copying.
- One writer in key order is bound by one team's speed, however large the cluster.
