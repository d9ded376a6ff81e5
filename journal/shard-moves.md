# The pace of moves, and large maps

**As it stands:** each source limits what it sends: 40 MiB/s, plus twice what it is being written, and no limit while nobody reads from it.
Copies that can wait [give way to applications](balancing-by-need.md#copies-give-way).
A move is given up only when it has copied nothing for ten minutes. [Bulk loads](bulk-loads.md) have an entry of their own.

## Each source paces itself

The budget for the whole cluster, [below](#pace), began at 16 MB/s however many machines there were, and did nothing to protect one source from many
destinations. A limit at the source needs no distributor, and grows with the cluster. It also does not depend on a "usual" latency, as feedback would.

`ledgerline-bench repair --data 1.5GB --memory 256MiB --pipeline-nodes 6 --rate 6000 --length 8s -- --replace-after 5s --copy-rate R`, at d56f8af. Ten storage
nodes on one real disk, 1 ms apart, with other work on the machine held to three cores, and no limit on the page cache. One run each. The lost node had 455 MB.

| `--copy-rate` | three copies again, after the wait | MB/s (200) | save p99 meanwhile, and before | times (2) |
|---|---|---|---|---|
| 20 MiB, our first guess | 3.4 s | 132 | 27.7; 22.2 ms | 1.25 |
| the same, beside a load average of 100 or more | 4.1 s | 110 | 112; 56 ms | 1.99 |
| **40 MiB** | 2.1 s | **218** | 36.2; 25.9 ms | **1.40**, or 1.66 against the calm afterwards |
| 48 MiB | 1.8 s | 261 | 42.7; 20.9 ms | 2.04 |

The default was chosen from these runs, so they flatter it. They are short, too: nine sources at 40 MiB should give 470 MB/s, and we take the rest for
the steps before and after the copying, and for sources that drew more shards than others. We did not measure the old budget in this way.

**Space after a move** is the engine's to give back, as after any clear. Thirty seconds after a new node had taken a tenth of the data, under 6,000 saves a second, files were 1.52
times the data, against 1.38 before. At 200 saves a second, on tmpfs, they went from 1.23 before such a move to 1.14, 75 s after it.
That run's repair, of 296 MB on a busy machine, made only 127 MB/s, and had a p99 of 4.8 times the calm one. We have not looked into why.

A move's ten minutes used to run from when it was queued, so a slow repair threw away what it had copied. They now run from the last chunk that became durable,
and a destination that has finished is always kept.

## Earlier measurements

Figures from here on are from `ledgerline-bench`, one run each. "Busy" is a 32-core
machine shared with builds, at a load average of 30 to 60. "Quiet" is one that ran nothing else. In
both, all nodes share one disk.

## Pace

Wanted: 100 MB/s for each destination when idle, and under load, save p99 within twice its usual value.

**Each destination paces itself** (until bdf4aa4): when batches come close together, it pauses for twice
as long as each chunk took. With one new node that was enough: p99 rose 1.9 times, at 29 MB/s (busy).
With eleven new nodes, p99 was 3.0 s and 1.7 s in two runs, against 30-45 ms. We first suspected the
clients' location cache. The nodes' logs showed otherwise: logs were reported stuck, and recoveries
followed. Each destination judged only its own round trips, and synced after every shard.

**One budget for the cluster** (bdf4aa4, until d56f8af): the distributor allows 16 MB/s plus as much as clients
are having written, shared among the destinations, and no limit when idle. Finished shards share a sync.
The same growth then had a p99 of 43 ms, against 38 ms afterwards (busy), and took 24 s instead of 9-13.

Feedback on commit latency was not built. It needs a "usual" p99 to steer by, and ours varied between
7 and 160 ms with nothing moving.

Quiet, at d651edb:

| | speed | save p99, and its usual value |
|---|---|---|
| one new node, idle | 197 MB/s | |
| one new node, 3,000 saves/s | 43 MB/s | 14.2 ms; 12.5-15.1 |
| eleven new nodes, 4,000 saves/s | 14 s in all | 18.1 ms; 11.3-13.9 |
| two nodes wiped, and two more; repairs at four times the budget | | 46.7 and 26.5 ms; 11.3-11.9 |
| the same at twice the budget (f04e0ff, kept), on the busy machine | | 35.4 and 55.4 ms; 13.9-19.9 |

So routine moves meet the target, and the ten seconds after a double wipe do not. Those include the kills
themselves and any recovery, and we have not told their part from that of the copying. Nor do these two
runs show that the slower repair is any gentler.

## 160,000 shards

`large-map` writes a map of empty shards, dealt out so that each of six servers follows about 4,000
separate ranges, as each of 120 would. It found two things that no small cluster shows.

- Storage compared all of its ranges, several times, for each chunk that it copied, and once in
  quadratic time. Writing the map had not finished after four minutes. It now keeps the difference between
  what it is assigned and what it holds, and the map is written in 37 s.
- The median pause of nine recoveries was 22 ms against 9 ms with two shards (busy), which is over the
  target of twice. Each server sends its ranges to the logs twice in a recovery, and a `Vec<KeyRange>` cost
  two allocations a range to decode. With the ranges in two buffers (d275cb0): 12 ms against 9 ms (quiet).
  The machines differ, so the gain is not all the change's.

Left as they are:

- Logs do not hold the subscribers' ranges ahead of a recovery. By arithmetic, at 120 servers and eight
  teams a log would take in about 20 MB of them, or some 20 ms at 10 Gbit/s. If that shows, name each
  list by its hash, since most logs outlive a recovery.
- Storage writes its whole list of ranges with each copied chunk: about 280 KB at 4,000 ranges.
- A new distributor measures every shard before it splits or balances: 20 s at best for this map.
  Repairs and trimming start at once.
