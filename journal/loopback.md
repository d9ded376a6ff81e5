# The first design beside FoundationDB, on loopback

**As it stands:** we no longer judge the store on loopback with its data in memory, since no user has either. [docs/results.md](../docs/results.md) has the present figures.
This was the results page up to 1aea678, before the pipeline and the storage layout were replaced. It has FoundationDB's configuration, and there is [a later comparison](beside-foundationdb.md).

Ledgerline beside FoundationDB 7.3.79: sixteen processes each, in turn on the same 16 cores of one VM, both through
the C API, with three synced copies. Every answer was checked, and every run passed its audit. Ledgerline is at 6c4bda1, with
default settings; FoundationDB is [tuned](#foundationdbs-configuration). [benchmarks.md](../docs/benchmarks.md) describes the
workloads, and [loopback/steps.csv](loopback/steps.csv) has the steps of the comparisons. It lacks the ten minutes at cb17b8f, of which only the figures on this page were kept. Ratios are of medians.

| | Ledgerline, three runs | FoundationDB, three runs | ratio | target | |
|---|---|---|---|---|---|
| saves a second within p99 25 ms, for 12 s | 38,000 in each, the most offered | none / 4,000 / 4,000 | 9.5, or [5.8](#caveats) | 3 | met |
| save p99.9 at that rate, ms | 34 / 45 / 24 | – / 31 / 25 | | 50 ms | met, but [once 108](#latency-against-load) at 32,000 |
| saves a second within p99, for [ten minutes](#ten-minutes), one run | 30,000 | not run | 7.5, or [4.6](#caveats) | 3 | met |
| save p99 and p99.9 over them, ms | 10.7 and 36; at 99d2e1e, for 520 s, 19.2 and 32.5 | | | 25 and 50 ms | met |
| saves a second at saturation | 60,600 / 66,000 / 67,700 | 12,500 / 12,400 / 11,500 | 5.3 | | |
| saves per server CPU-second there | 4,917 / 5,361 / 5,565 | 916 / 911 / 864 | 5.9 | 2.5 | met |
| saves a second, [data five times memory](#data-beyond-memory) | 4,917 / 5,502 / 4,454 | 1,779 / 1,911 / 2,028 | 2.6 | 2 | met, but not against its best half minute |
| client ms a save, both at 4,000 a second | 0.43 / 0.43 / 0.48 | 1.30 / 1.21 / 1.17 | 0.35 | 0.5 | met |
| each at saturation | 0.16 / 0.14 / 0.14 | 0.61 / 0.59 / 0.60 | 0.24 | 0.5 | met |
| [light load](#light-load), p50 ms: read version | 0.29 / 0.31 / 0.26 | 0.70 / 0.70 / 0.71 | 0.41 | 0.5 | met |
| get | 0.16 / 0.17 / 0.15 | 0.30 / 0.30 / 0.32 | 0.52 | 0.5 | **missed** |
| commit | 1.01 / 1.11 / 0.94 | 2.42 / 2.33 / 2.25 | 0.44 | 0.5 | met |
| [transactions](#small-values) per server CPU-second: 90/10 | 9,828 / 19,368 / 20,157 | 3,530 / 3,043 / 2,734 | 6.4 | 2 | met |
| 10 point reads | 25,667 / 33,479 / 31,088 | 8,230 / 8,087 / 7,153 | 3.8 | 2 | met |
| 100-row scans | 36,274 / 62,466 / 57,449 | 23,456 / 22,479 / 23,722 | 2.4 | 2 | met, but not in the first run |
| 45 writes of 7 KB in all | 1,274 / 2,073 / 2,065 | 586 / 422 / 430 | 4.8 | 2 | met |

One resolver core checks 353,000 saves a second, against a target of 250,000
([journal/resolver-history.md](resolver-history.md)).

At saturation we do 1.79 times the saves of the `baseline` tag, and 1.55 times as many for each CPU-second. That was on another VM,
with each version's own benchmark, which flatters the gain somewhat ([journal/baseline.md](baseline.md)).

## Again, at cb17b8f

On another VM of the same size, in the `dist` build. The runs strictly alternated, with steps of 12 s, and every audit passed. This machine is slower for both stores.

| | Ledgerline, three runs | FoundationDB, three runs | ratio | target | |
|---|---|---|---|---|---|
| saves a second within p99 25 ms | 38,000 / 32,000 / 38,000 | under 4,000, where p99 was 26 / 36 / 27 ms | over 9, or [5.8](#caveats) | 3 | met |
| save p99.9 at 20,000, ms | 21 / 37 / 16 | | | 50 ms | met |
| at 32,000; at 38,000 | 45 / **52** / **66**; **56** / **75** / **53** | | | 50 ms | **missed** in these short steps |
| 30,000 a second for ten minutes, one run: p99; p99.9; slowest | 10.7; 17.4; 72 ms | not run | | 25; 50 ms | met |
| saves a second at saturation | 56,400 / 58,200 / 55,800 | 10,100 / 10,300 / 10,500 | 5.5 | | |
| saves per server CPU-second there | 4,567 / 4,663 / 4,467 | 785 / 804 / 829 | 5.7 | 2.5 | met |
| client ms a save, both at 4,000 a second | 0.52 / 0.53 / 0.51 | 1.28 / 1.31 / 1.27 | 0.40 | 0.5 | met |
| light load, p50 ms: read version | 0.31 / 0.32 / 0.35 | 0.80 / 0.84 / 0.87 | 0.38 | 0.5 | met |
| get | 0.21 / 0.19 / 0.23 | 0.35 / 0.37 / 0.39 | 0.57 | 0.5 | **missed** |
| commit | 1.19 / 1.11 / 1.27 | 2.61 / 2.81 / 2.83 | 0.42 | 0.5 | met |

The ten minutes had twelve client threads, and gave 3,426 saves per server CPU-second. For light load, the other store's cluster idled on the same cores. We did not repeat the small values, the data
beyond memory, or ten minutes at saturation. The rest of this page, up to [Under strain](#under-strain), tells of the earlier runs.

## Latency against load

![Latency of a save against the rate offered, for three runs of each store](loopback/latency.svg)

Save p99 in ms, in steps of 12 s (ours at 4,000 took 7), with 325 MB of fresh data for each run. Bold is each run's highest step within 25 ms.

| saves a second | 3,000 | 4,000 | 5,000 | 6,500 | 20,000 | 26,000 | 32,000 | 38,000 |
|---|---|---|---|---|---|---|---|---|
| Ledgerline 1 | | 5.9 | | | 7.9 | 10 | 11 | **16** |
| Ledgerline 2 | | 6.5 | | | 10 | | 15 | **18** |
| Ledgerline 3 | | 6.2 | | | 8.5 | | 12 | **14** |
| FoundationDB 1 | 28 | 26 | 32 | 37 | | | | |
| FoundationDB 2 | 20 | **22** | 25.2 | 31 | | | | |
| FoundationDB 3 | 17 | **20** | 25.2 | 34 | | | | |

We did not find our limit, which lies between 38,000 and saturation. FoundationDB twice missed 5,000 by a hair.

In run 2 at 32,000, our p99.9 was 108 ms. That came in one of Quillbox's storms of reconnections, in which the load generator's own threads
fall behind. And the warm-ups, which the table leaves out, had a p99.9 of 498, 86 and 8 ms, where FoundationDB's had about 10; the first of the
`mix` runs had 901 ms, against 128. We have since found a bug that does this: admission stayed throttled after the bulk load, however long
the rest. In a test that provokes it, the fix took the worst p99.9 of five runs from 1,050 ms to 43 ([journal/stalls.md](stalls.md)).

## Ten minutes

Two runs at 30,000 saves a second, on fresh data, with sixteen nodes on 16 cores and the C API. The later one lasted only 8 min 40 s, which was all the time that we had
on its machine. It had no link-time optimisation either, so the two do not show what the code gained or lost.

| | 99d2e1e, on another idle VM | 6c4bda1 | target |
|---|---|---|---|
| length; client threads | 520 s; 12 | 600 s; 7 | 600 s |
| save p50, ms | 7.9 | 5.4 | |
| p99 | **19.2** | 10.7 | 25 |
| p99.9 | **32.5** | 36 | 50 |
| slowest | 141 | 361 | |
| worst span of 20 s: p99 | 32 in the first, then 24 | 20 | |
| p99.9 | 50.1 in the first, then 41 | 179; five spans over 50 | |
| saves per server CPU-second | 3,072 | 3,847 | |

The later run had no error and no recovery, and passed its audit. Its first span, which includes the warm-up, was its worst, and it did not slow down with time.
But its median and p99 are higher than the earlier run's, and each save cost the servers a quarter more. In [alternating runs](baseline.md#what-the-later-work-cost-the-main-job) on one machine, the later code seemed a few percent slower, but a profile showed no new cost.

![Latency of a save over the ten minutes at 6c4bda1, in spans of 20 s](loopback/ten-minutes.svg)

The plot is of the earlier run. We put its late spikes down to a load generator with too few threads, and with twelve there were none
([journal/stalls.md](stalls.md#with-twelve-client-threads) has every span).

FoundationDB had no such run, since its files would outgrow this disk, so the ratio sets our ten minutes against its 12 seconds. Earlier, on the same
machine, it held 3,000 a second for two minutes (p99 20 ms), and did not hold 4,000 for three, straight after saturation (31 to 206 ms).

Our steps at saturation in the first table took only 7 s, and flatter us. After the later run, its cluster did 51,600 saves a second for 12 s, and 4,173 for each server CPU-second.
At 6c4bda1, on another VM with fewer cores for the clients, ten minutes at saturation gave 46,500 and 4,292 ([journal/failover.md](failover.md#on-an-idle-machine)).
Those are 4.6 and 4.7 times FoundationDB's figure here, against a target of 2.5.

## Throughput through a failure

![Saves a second, in tenths of a second, as a log is killed](loopback/failure.svg)

One log's process gets `SIGKILL`, at 70% of our ten-minute rate and of FoundationDB's top rate. Our longest gap in commits was 11 ms and our slowest
save 45 ms; FoundationDB's were 4.7 s and 6.6 s. Each is one run, and we have had gaps of [up to 68 ms](#under-strain).

FoundationDB's pause is mostly a timeout, and can be tuned. A separate measurement got it down to 0.35 s.
Our two tries at lowering its timeouts gave 5.7 and 4.7 s, so we missed a setting: take 0.35 s as the figure to beat.

## Data beyond memory

This section is of the old engine. [journal/cold-reads.md](cold-reads.md#the-result) has the present one on 16 cores, at a real round trip.

Three processes on three cores, scaled down to fit our disk. The data is 2.7 GB, so its three copies are five times our memory cgroup of 1.5 GiB, which
counts the page cache. Our nodes had `--memory 480MiB` and the changes up to ec1d206, and peaked at 407 MiB. FoundationDB's had 160 MiB of cache, the longer batches,
`tlog_spill_threshold=60000000` and `redwood_remap_cleanup_window_bytes=1600000000`, without which its files outgrow our disk. They bypass the page
cache, but **used 3.0 to 3.7 GB in all, twice our memory**; under a tight limit they are killed. Both had 600 clients, in strictly alternating runs of 35 s, each after a
restart and 15 or 20 s of warm-up, on data that earlier runs had aged. Compaction ran throughout, and both stores used all three cores.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| Ledgerline, saves a second (per server CPU-second) | 4,917 (1,655) | 5,502 (1,858) | 4,454 (1,519) |
| FoundationDB | 1,779 (603) | 1,911 (644) | 2,028 (685) |
| save p99, ms: Ledgerline, FoundationDB | 112, 300 | 99, 277 | 136, 294 |

With 200 clients we did 4,814, with a p99 of 42 ms, where we used to do 2,770 ([journal/beyond-memory.md](beyond-memory.md)).

- **FoundationDB is uneven.** It did 2,790 in the 25 s with which its first run began, warm-up included, and our median is only 1.8 times that. In its other two runs it was still
  recovering from the restart for the first few measured seconds. Its best whole runs were 2,179 with the default cleanup window (which also gave 1,806), and
  2,237 on another day. We are 2.2 times those. With 200 clients it did 1,594.
- **For ten seconds after a bulk load we are no faster than it**, at 1,300 to 2,100, and the load itself is as slow as it was.
- The machine's other cores were busy, which moves both stores by up to 15%. The host may cache the virtual disk.
- To go on with the data of its last run, the benchmark had a patch. Every answer was checked. Our data was audited once, after all the runs, and FoundationDB's was not.

We once reported 3.8 times here, and withdraw it. To save memory we had shortened FoundationDB's queues, and with those settings its ratekeeper holds it back.

## Light load

500 transactions a second, for 4 s a run, alternating. These rows are newer than the rest: Ledgerline is at 6e11f37, and other work ran on
the machine's last eight cores. At 6c4bda1 the ratios were 0.54, 0.62 and 0.57. [The journal](round-trips.md) says what changed.

**The get still misses**, with 0.52, 0.58 and 0.46 in the three pairs. Even that owes something to the benchmark's small data. It asks for the read version before
it names a key, and the client then wakes the right storage server in advance only if all the keys are in one shard. A program that simply
calls `get` has that help on any data.

## Small values

The `mix` runs are 5 s each, with 1,000 clients, on the same data each time, and all four styles share a cluster. So reads may
pay for digesting earlier writes. Our first round, after five idle minutes, was much our worst; FoundationDB's was mostly its best.
Taken alone, it gives ratios of 2.8, 3.1, 1.5 and 2.2, in the order of the first table. Point reads and scans saturated neither store's
servers, and a busier server does more for each CPU-second.

## Under strain

These are Ledgerline alone, at cb17b8f, in the `dist` build, on 32 cores and a real disk. Each scenario ran once, and every audit passed. The queues ran on tmpfs, and took two
cores beside the rows from the lagging replica down to the stalled client.

| | | measured | target | |
|---|---|---|---|---|
| [overload](overload.md#the-full-five-minutes), five minutes of Quillbox | goodput on five nodes; on ten | **83%**; 89% | 85% | **missed** on five |
| | p99 of new saves is normal after | at least **4.2 s**; at least 1.4 s | 2 s | **missed** on five, and not shown on ten |
| | p99 of all saves, with those left from the overload | at least **8.6 s**; at least **9.6 s** | 2 s | **missed** |
| | recoveries; peak memory | none; 0.75 of the budget | none; 1 | met |
| a lagging replica, five ways, for up to a minute | throughput | 100% | 95% | met |
| | p99 | at most 1.09 times | 1.5 | met |
| | slowest request | 18 ms, or 44 if it keeps freezing | 50 ms | met |
| a log on a slow disk | replaced in | 0.9 s | 2 s | met |
| a hot range, 5 s, Rust client | commits a second: counter; page | 1,510; 1,286 | 750 | met |
| | attempts; p99 over p50 | 2.00; 1.16 | 2.5; 3 | met |
| | others' throughput; their p99 | 100%; at most 0.89 times | 95%; 1.25 | met |
| [atomic add](round-trips.md#atomic-add) | all throughput; the others' alone | 95.3%; **92.4%**, each with a standard error of 2.8 | 95% | at the edge |
| batch work beside Quillbox | throughput; p99 | 100%; 1.23 times | yields | met |
| [10 MB transactions](large-commits.md) beside it | throughput; p99; slowest save | 100%; at most 1.25 times; 62 ms | no stall | met |
| a client that stops reading | the same | 100%; 0.81 times; 36 ms | no stall | met |
| queues, tenth minute against first | reading the head; polling; the largest node's memory | 1.01; 1.00; 1.04 times | 2; 2; flat | met |
| [all 50 failures](failover.md#at-cb17b8f), at 27,400 saves a second | a kill: longest gap; slowest save | 55 ms; 130 ms | 150; 450 | met |
| | a freeze or a partition | 629 ms; 808 ms | 1,000; 3,000 | met |
| 1,000 nodes, at 1,500 saves a second | formed in; gap after a log is killed | 2.4 s; 147 ms | 30 s; 1 s | met |
| | the median idle node, with data | 0.19% of a core; 23 MB | 0.5%; 30 MB | met, but [not among 10 or 100](earlier-results.md#at-rest) |

Quillbox's goodput was 66% while clients kept to the order of arrival, because syncs that have waited have more to fetch. A client whose queue stands now serves the newest first, and works off
the others slowly: some wait for the whole overload. In order, they were gone in 2 to 4 s. The 90/10 mix kept 99% in a run of 20 s.
The times until p99 was normal are lower bounds, since they were taken with [a definition that hides a relapse](failover.md).

At 99d2e1e, on another VM, the hot page got 843 a second, the others kept 97.0% beside atomic adds, and a [bulk load](trimming-and-memory.md#memory) of five times the memory peaked at 0.94 of the budget.
In the simulator, a slow log takes 3.5 s to replace on five machines whose two spares are both on probation.

## Caveats

- **FoundationDB may be capable of more.** A separate implementation of Quillbox, on another VM, got 6,500 saves a
  second within p99 from it, with the same saturation as here. Against that figure our 38,000 is 5.8 times, and our ten minutes 4.6 times.
- One VM of 32 cores, one disk and loopback. Logs and storage get in each other's way at the disk, for both stores, but we have tuned
  ours on this kind of disk for much longer. [capacity.md](../docs/capacity.md) has figures from separate machines.
- Steps are short, and a p99 of 12 s turns on one or two stalls. Data that fits in memory gives compaction little to do.
- A slip in our script spoiled the alternation of the Quillbox runs: the order was FoundationDB twice, ours, FoundationDB, ours twice.
- Clusters that awaited their turn idled on four of the clients' cores, and took 1.6 cores at first. FoundationDB's first run had two more of them beside it than
  our last two. Beyond memory aside, nothing else ran, except a build on two of those cores, at idle priority, from the middle of our first run to the second step of its third.
- Client CPU includes the load generator and its checks. Both stores had seven client threads; at low rates fewer are cheaper for both.
- FoundationDB's Quillbox clusters were loaded minutes ahead, so that their shards had settled. To allow that, the benchmark had a small patch, to wait for
  each step. Ours settled for a few seconds.
- We built FoundationDB ourselves: its release build, with clang 16 and jemalloc, without link-time optimisation.

## FoundationDB's configuration

`configure new triple ssd-redwood-1 logs=3 commit_proxies=2 grv_proxies=1 resolvers=1`, with processes of class `log` (3),
`stateless` (1), `grv_proxy` (1), `commit_proxy` (2) and `storage` (9). Each has its own zone, `--cache-memory 1GiB`, and these knobs:

| knob | why |
|---|---|
| `storage_commit_interval=0.1` | The best p99. It makes Redwood's files grow, to 18 GB in a run |
| `min_shard_bytes=2000000` | By default 325 MB makes 14 shards, which load the servers unevenly |
| `initial_failure_reaction_delay=1`, `fetch_keys_parallelism=8`, `fetch_keys_parallelism_bytes=16000000`, `storage_fetch_bytes=10000000`, `relocation_parallelism_per_source_server=10` | Shards settle sooner. Until then three servers do all the work |

We chose it earlier, on the same machine, from these last four candidates:

| batches | storage commits every | save p99 at 5,000 a second, ms | saturation | per server CPU-second |
|---|---|---|---|---|
| at least 1 ms for read versions and 2 ms for commits | 0.5 s | 46 | 11,500 | 893 |
| the same | 0.1 s | 49 | 12,000 | 945 |
| default (with lowered failure timeouts) | 0.5 s | 240 | 11,800 | 914 |
| **default** | **0.1 s** | **36** | **13,800** | **1,053** |

Before that, on a busy machine, we tried and set aside one commit proxy (full at 8,000 saves a second), the `ssd-2` engine, 10 and 11 storage
servers, and 4 and 8 client threads. Light load ran without these knobs. The `mix` runs had ten storage servers, the longer
batches and a storage commit every 2 s, which had seemed to spend the least CPU.

## Reproducing it

```sh
cargo build --profile dist && PATH=$PWD/target/dist:$PATH
taskset -c 0-15 ledgerline dev --dir /tmp/results --nodes 16 &
store="--cluster /tmp/results/ledgerline.cluster --client-lib target/dist/libfdb_c.so"
# Or, with each fdbserver started under `taskset -c 0-15`:
# store="--cluster fdb.cluster --client-lib /usr/lib/libfdb_c.so --server-pids $(pgrep -d, fdbserver)"

# FoundationDB needs two minutes after the load to spread its shards.
bench() { taskset -c 16-31 ledgerline bench "$@" $store --start-at $(($(date +%s) + 120)); }

bench quillbox --threads 7 --seconds 12 --rate 4000,20000,32000,38000 --clients 2000   # or 3000,4000,5000,6500
bench quillbox --threads 7 --seconds 600 --rate 30000 --interval 20
bench quillbox --threads 7 --seconds 14 --rate 21000 --interval 0.1 --json   # meanwhile, kill -9 a log
bench latency --seconds 4
bench mix --threads 7 --seconds 5 --clients 1000,1000,1000 --style 90-10     # and reads, scans, saves
```

Start a fresh cluster for each. For data beyond memory, start it with
`systemd-run --scope -p MemoryMax=1536M taskset -c 13-15 ledgerline dev --nodes 3 --memory 480MiB`, or in any such cgroup, and run
`bench quillbox --size 2.7GB --threads 2 --warm-up 20 --seconds 35 --clients 600`.
