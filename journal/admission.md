# Overload, priorities and lag

**As it stands:** replaced by [the one admission rule](one-admission-rule.md). Until then, a rate limiter in each proxy holds back read versions, those of batch priority first. It keeps the controller's *backlog* near 40 ms and, while some part is saturated,
the *queueing delay* of commits near 8 ms (`pacing/rate_limiter.rs`, `pacing/queueing_delay.rs`). A client holds back new transactions while it has 2,048 reads in flight ([once 512](client-cpu.md#the-storm)). Large commits are spaced out [if they hold others up](bulk-transport.md), and the largest go [in chunks](large-commits.md).
The runs below are of [the earlier pipeline](commit-pipeline.md), in which every commit waited for the slowest log.

**The times after which "p99 is normal" are lower bounds.** Those measured from 6cae75b until dd71598 counted to the first four good windows, not to the end of the last bad one,
so a relapse would not have shown. Where one met its target, we withdraw that claim.

## The problem

The first admission refused read versions at random, and only when storage was seconds behind or out of
memory. It could not see a saturated processor or a queue at the proxy, batch work yielded only in those
same cases, and a client sent all its waiting transactions as one request. This came from reading it: it was
not measured under overload, so there are no figures for "before".

## Options

Only the last was built.

- **Hold utilisation at a target.** Batching makes an event loop fully busy well below its top rate, so
  this would give away throughput. It is used for batch work alone.
- **Steer by the mean age of reads, or by the latency that clients report.** One long scan, or one client that
  is short of processor, would slow everybody.
- **Steer by delays that even the luckiest request meets**, as CoDel does, and bound each client too:
  - The controller works out a *backlog*: the wait of commits at a proxy; or, on the third worst storage
    machine, its lag, its memory, or, if it is saturated, the age of its freshest read.
  - A valve in each proxy holds read versions so as to keep that backlog near 40 ms. Batch work has its own, which
    closes by a quarter every 0.1 s for which any part is saturated. System work passes.
  - A client starts no transactions while it has 512 reads in flight, which acts at once where the valve
    takes 0.3 s. Retries go ahead of its backlog.
  - Large commits go one at a time, with a rest of five times their length, while small ones are about.
    One that is four seconds old when its time comes is refused if another waits behind it.

A backlog of 20 ms with 192 reads made no difference that we could see, and was not kept.

## Overload

`ledgerline-bench overload --backlog 500ms`: Quillbox at three times its rate
at saturation, for five minutes, on 5 nodes of 1 GiB. A quiet machine with a real disk, `46b0074`.

| | target | measured |
|---|---|---|
| goodput | 85% | 103% of 16,900 saves a second |
| recoveries | 0 | 0 |
| peak memory | the budget | 0.78 of it |
| slowest status; slowest system transaction | they work | 59 ms; 188 ms |
| p50 in the first second afterwards | normal in 2 s | 16 ms, and 12 ms in the next |
| p99 afterwards | normal in 2 s | **missed**: still minutes after 4 s |

(The explanation that follows was wrong: see [below](#why-the-overloads-p99-lasted).) That p99 belongs to saves that began during the overload and were still being retried, at 4 attempts a save
over all. We take them to be those of the hottest shared folders: a hot range gets one round for each 100 ms or
so under overload, falls behind all the while, and must then work off its own line (see hot-ranges.md).

The same scenario once ran at ordinary priority on a machine with a load average near 100, on which other runs
had the higher priority. It got 21% of the rate measured at its start, and 9 recoveries. The processor time that it
was given was not recorded, so this shows only that a starved machine still trips failure detection.
[starvation.md](starvation.md) has what we did about it.

## Neighbours

`-- neighbours --data 100MB`: Quillbox at half its top rate, on a busy machine with tmpfs, at about `e2f6e37`.

| beside | throughput | p99, against 13 to 21 ms | slowest |
|---|---|---|---|
| 5,000 clients of normal priority, who did 41,000 transactions a second | 98% | 14 times | 4 s |
| the same at batch priority, who did 6,500 | 100% | 2.7 times | 130 ms |
| 10 MB transactions of large values | 99% | 5.8 times | 129 ms |
| 10 MB transactions of 100 B values | 99% | 12 times | 285 ms |
| a client that stops reading | 101% | 1.2 times | 53 ms |

A large commit stalls nobody for long, but all that are ordered after it do wait for it.

## Lag

`-- lag --data 100MB --rate 2500`: 5 pipeline and 5 storage nodes, a busy machine with tmpfs, `46b0074`. A frozen
process cannot answer, so `node --drills` makes a replica that runs behind and does. No error reached the
application, and the audit passed.

| | throughput (95%) | p99 (1.5 times) | slowest (50 ms) | caught up in |
|---|---|---|---|---|
| one replica frozen for 3 s | 101% | 1.15 | 21 ms | 0.2 s |
| 3 s behind for a minute | 100% | 1.03 | 42 ms | 0.2 s |
| 8 s behind | 100% | 0.89 | 20 ms | 0.3 s |

With all replicas 3 s behind, transactions waited and status named the cause. The valve first took over 4 s to
reopen from its floor at a tenth a step; with steps that grow, the waiting work is done in 2 to 3 s. A log whose
writes took 20 ms longer was replaced in 0.9 s (target 2 s).

That scenario had replaced an earlier one, and had dropped its longer freezes and its check that no error reaches the
application. Both are back. Run once beside a build and other clusters, on a real disk, it had no error and passed its audit, but
missed several figures: the slowest request with a replica behind took 57 ms, a replica that stuttered for a minute gave a p99 of
185 ms, and the slow log took 2.8 s to replace, while the cluster was still working off the case before.

A second reader found it still short of the first version and of its own claims: the freezes had no calm run to compare with, only
saves were checked for errors there and nothing in the later cases, and any recovery passed for the slow log's replacement.
`a38ce74` checks all that, and that the victim holds shards. The figures are printed, not asserted.

One batch in which a teammate was slow too used to clear a slow log's record. We take that for the 2.8 s; now the record lasts
while the log is late with half the batches (`73c1b50`). The valve also reopens from half of what the cluster last bore.
With the first of those, on 8 cores and tmpfs (`--data 100MB --rate 2500 --length 10s`), all five troubles of one replica kept 99% or more,
with a p99 of at most 1.02 times and a slowest request of 28 ms, and the slow log went in 0.9 s.

## Why the overload's p99 lasted

Our guess, one hot folder with a long line, was wrong. Counting in the resolver during a 20 s overload (5 nodes and the clients
on 8 cores, tmpfs, `--backlog 500ms`) showed thousands of short lines, in which nearly every turn ran out.

| | in lines | wait for a version at rest | turn | controller's backlog | goodput | p99 is normal in the |
|---|---|---|---|---|---|---|
| `a52771f` | 5,700 and rising | 400 to 1,150 ms | 190 to 580 ms | 0 to 560 ms | 99% | 4th second |
| a batch wakes only the holders it concerns (`e60e16a`) | 1,100 and rising | 6 to 106 | 50 to 300 | 0 to 630 | 80% | 4th |
| **and the valve steers by drag** (`06fa5ec`, 15 s) | **under 100** | 2 to 15 | 17 to 47 | about 0 | **104%** | **3rd**; 55 ms in the 2nd |

- Every holder had its own stream of watermarks and was woken by every batch. That slowed the node with the resolver, which made
  more conflicts, which made more holders. A retry could also hold its line while its read version waited at the valve.
- With that gone the valve swung between shut and open, because its news is 0.3 s old. A proxy sees at once how old its commits' read
  versions are. The excess over the usual, the *drag*, now trims the limit, at first aiming at 15 ms. We had rejected such a signal above,
  since one slow client would slow everybody. It is a median, needs 160 commits a second, and counts only while a part is saturated.

Not built: a second connection for holders, past the queues. A saturated event loop would still cost them a pass at each of seven hops.

**On a disk that is itself saturated, the target is missed.** Two runs of 60 and 80 s, on the real disk while others were using it
too, had a goodput of 66% and 93%, and stragglers 5 s afterwards. In the first, which was traced, appends took 35 to 50 ms even at half load,
and drag took that for our own queue. Since then, what batches take beyond 20 ms is no drag. That has not been tried on such a disk.

Longer runs showed lines still growing, slowly. On tmpfs again, for 70 s, one run each:

| drag wanted; batches are slow from | goodput | p99 in the 2nd second afterwards | in the 3rd |
|---|---|---|---|
| 15 ms; 10 ms | 98% | 50 s, from saves of the overload | 13 ms |
| **8 ms; 20 ms** | 119% (its top rate came out low) | **205 ms**, and none was left from the overload | 14 ms |

The full five minutes are [below](#on-an-idle-machine).

## Neighbours, again

Quillbox at half its top rate, 8 cores, tmpfs, beside 5,000 clients of batch priority. Each row is one run.

| | p99 | batch transactions a second |
|---|---|---|
| rounds of 8 read versions instead of 128, whose reads came as one lump | 1.43 times | 2,450 |
| and a cut whenever drag holds the rate back | 1.02 | 700 |
| instead, a cut if there is 2 ms of drag at a step, and a quicker rise (`06fa5ec`) | 2.2; about 1.4 | 3,100; 11,900 |
| instead, a cut for 2.5 ms at any moment | about 1.3 | 2,900 |
| **the third, and easing off from 0.7 ms** (`8bbb0e9`) | **about 1.15** | **14,300** |

"About" is by eye, from the p99 of each second of `bench quillbox` beside `bench mix --batch`.

**A 10 MB transaction still holds everybody up for 60 to 280 ms.** On an idle cluster it takes 40 ms to commit, and about 200 ms of
processor in all: copies, checksums and fresh pages, in the event loops of the proxy, the logs and storage, one after another. No one
of them is worth much. The cure is to send it ahead in pieces and commit it by reference, which touches recovery, trimming and shard
copies, and was not built then ([it is now](large-commits.md)). We only made it rarer: beyond 2 MB, each megabyte earns the others half a second of rest. That took p99
from 15 and 14 times to **4.5 and 6.1**, with 99% of the throughput, and the large writer from three commits a second to one in four. A p99
that does not show it at all would need about 13 s between them.

## On an idle machine

At `6c4bda1`, on an otherwise idle 32-core VM with a real disk. One run of each scenario.

**`overload`, the full five minutes,** with the default backlog of a second (57,028 in flight):

| | target | measured |
|---|---|---|
| goodput | 85% | 124%: 23,641 saves a second, against a top rate that came out at 19,010 |
| peak memory | the budget | 0.80 of it |
| recoveries; failed saves | none | none |
| slowest status; slowest system transaction | they work | 25 ms; 134 ms |
| p99 afterwards (14 ms before) | normal within 2 s | 179 s in the first second, **38 ms** in the second, 12 ms in the third |

Status blamed the commit pipeline's processor. The p99 during the overload was 174 s, counted from when a save was due.

**`lag --rate 2500`,** at full length. No error reached the application, the audit passed and the replicas agreed.

| one replica | throughput (95%) | p99 (1.5 times) | slowest (50 ms) | caught up in |
|---|---|---|---|---|
| frozen for 3 s | 100% | 1.02 | 14 ms | 0.2 s |
| 3 s behind for a minute | 101% | 0.58 | 17 ms | 0.2 s |
| 8 s behind | 98% | 1.00 | 12 ms | 0.2 s |
| frozen for 8 s | 99% | **17** | **380 ms** | 0.3 s |
| stuttering | 100% | 0.54 | 21 ms | 0.2 s |

**The long freeze misses, and we have not found the cause.** Four more freezes of 8 s under `bench quillbox`, at the same rate, had a slowest
save of 25 ms and no recovery, so it does not happen every time. With all replicas 3 s behind, admission fell to 6 saves a second and
status said why; the waiting work was done 2 s after they had caught up. The slow log was replaced in 0.92 s (target 2 s).

**`neighbours --data 100MB`,** with Quillbox at half of 23,350 saves a second:

| beside | throughput | p99 | slowest | the neighbour did |
|---|---|---|---|---|
| 5,000 clients of normal priority | 99% | 10.9 times | 372 ms | 95,125 a second |
| 5,000 clients of batch priority | 100% | 1.35 times | 39 ms | 6,594 a second |
| 10 MB transactions of 100 kB values | 100% | **2.7 times** | 103 ms | one in 3.3 s |
| 10 MB transactions of 100 B values | 100% | **5.1 times** | 177 ms | one in 3.3 s |
| a client that stops reading | 99% | 0.88 times | 26 ms | |

## Looking again at those misses

The 10 MB transactions have an entry of their own: [large-commits.md](large-commits.md). All runs below shared their machine with builds and other clusters.

### The overload scenario flattered us twice

- **Its top rate was that of 600 clients.** More clients make fuller batches: 20,550 saves a second with 600, 27,454 with 2,400 and 29,286 with 9,600. It now takes the best
  of the three. The usual load and the work that waits are still set by the first, as they were.
- **It summed up millions of samples before it began to count the seconds afterwards.** So its "second second" came later than that. It now goes by when each save ended.

On 16 cores, with `5f962bf` or just before:

| | top rate | goodput (85%) | reads a second: at the top; in overload | p99 normal after (2 s) | the waiting work alone takes |
|---|---|---|---|---|---|
| **Quillbox, five minutes, disk** | 21,797 | **99%** | 283,000; 523,000 | **2.2 s** | 1.3 s |
| 15 s, tmpfs | 29,286 | **75%** | 258,000 with 2,400 clients; 530,000 | 1.8 s | 1.8 s |
| with 100 MB of data, 12 to 20 s, three runs | 29,000 to 30,200 | 53, 53 and 62% | 309,000 with 2,400; 690,000 to 760,000 | 3.4 to 4.4 s | 3.2 to 6.4 s |
| `--mix`, 20 s; 12 s | 155,275; 192,106 | 82%; 78% | 1,370,000; 1,140,000 in the first | 2.0 s; 3.4 s | 1.9 s; 2.1 s |
| `--mix --nodes 3`, 12 s | 126,613 | 78% | 1,120,000; 810,000 | 4.8 s | 2.6 s |

In the five minutes there was no recovery and no error, and memory reached 0.76 of the budget. Its top rate is low beside the next row's, and a build was running, so do not lean on its 99%.

**Quillbox gets heavier as it waits.** A sync takes its cursor when it begins, and then waits a second for its read version, with 60,000 others, over 5,500 folders or fewer. So it has more to fetch,
and several fetch the same. The servers were saturated, and answered twice the reads. That is how the job is, and we have not changed it. Serving the newest first would hide it, and starve the oldest.

**In the mix, whose work is fixed, the loss seems to be in the clients.** Their six threads were 87 to 94% busy, against 76 to 88% at the top rate, and the servers had less to do than then. Each thread keeps 20,000 transactions
waiting, and its profile is flat, with the same functions all dearer. We take that for cache misses. It is our client library as much as the benchmark, and it is not fixed.

**No order of service can end the backlog sooner** than the last column, which is the waiting work over what the usual load leaves free. The five minutes took 0.9 s more than that, with more
retries than usual. We take those for the lines of hot folders, and did not trace them.

### The replica that was frozen for 8 s

We could not reproduce the 380 ms. Thirteen more such freezes had a slowest request of 38 ms:

| | freezes | slowest |
|---|---|---|
| the scenario, at 2,500 saves a second: tmpfs; disk | 1; 2 | 28 ms; 12 and 13 ms |
| each storage node in turn, the distributor among them, on the disk | 5 | 38 ms |
| the same at 15,000 saves a second, which overflows the logs' memory | 5 | 37 ms |

The code gives no reason for one either. Eight seconds is less than the 20 s before a replacement and the logs' 30 s, and at 2,500 a second it fits in their memory. A replica that is half a second behind refuses reads at once.

The figures suggest another cause. If all requests had stood still for 380 ms of those 8.5 s, the p99 would be about 300 ms. If only saves had, it would be about 120 ms, and 17 times is about 100.
So commits alone probably stalled, as they do for one slow sync on the disk that all ten nodes share. That is an inference. The scenario now prints the slowest sync too, which would settle it.

One other run, on a disk that others were using, had not got through that case when it was killed after 150 s. It left no logs, and we do not know whether it was slow to start or stuck.

A run on the disk, with `--rate 2500 --length 8s`:

| one replica | throughput (95%) | p99 (1.5 times) | slowest (50 ms) |
|---|---|---|---|
| frozen for 3 s | 101% | 1.33 | 21 ms |
| 3 s behind | 101% | 0.96 | 9 ms |
| 8 s behind | 101% | 1.04 | 25 ms |
| frozen for 8 s | 98% | 1.01 | 12 ms |

### The partition that took 3.5 s

We looked for a read that was not hedged, and there was none. The clients' records of that run on separate machines give the slowest save in each second, in ms:

| seconds from the cut | -10 | -5 | 0 | 3 | 6 | 9 |
|---|---|---|---|---|---|---|
| one client | 6,337 | 4,858 | **3,510** | 2,337 | 1,479 | 266 |
| the worse of two others | 133 | 108 | 118 | 147 | 131 | 124 |

The first was still working off the power loss of 46 s earlier, and did so at the same pace through the partition. The fourth client's record is lost. The time of the cut is inferred from the faults' spacing and from status.

## At 99d2e1e

On an idle 32-core VM (AMD EPYC) with a real disk, the `release` build, servers on 16 cores and clients on the other 16. One run of each, and every audit passed.

**`overload --length 60s`,** on five nodes:

| | target | Quillbox | `--mix` |
|---|---|---|---|
| a second with 600, 2,400 and 9,600 clients | | 19,338; 30,129; 29,577 | 93,898; 121,944; 118,440 |
| goodput | 85% | **66%**: 19,872 | 100%: 121,540 |
| reads a second: at the top rate; in overload | | 313,000; 465,000 | 1,110,000; 1,208,000 |
| p99 at the usual load | | 62 ms | 11 ms |
| back under 1.5 times that after | 2 s | 1.8 s | 1.2 s |
| the waiting work alone takes | | 1.9 s | 1.3 s |
| p99 in the second second afterwards; in the third | | 47.5 s; 19 ms | 306 ms; 9 ms |
| recoveries; failed transactions | none | none | none |
| peak memory, of the budget | 1 | 0.73 | 0.39 |
| slowest status; slowest system transaction | they work | 15 ms; 109 ms | 3 ms; 22 ms |

**Quillbox misses its goodput.** The reads fit [the explanation above](#the-overload-scenario-flattered-us-twice), that it gets heavier as it waits, but this run was not profiled. Status blamed the commit pipeline's
processor in both. Quillbox's p99 before the overload was over three times what it was afterwards, for a reason that we do not know, so its "normal" was a lax 93 ms.
[overload.md](overload.md) has since explained both, and mended the goodput.
The mix lost nothing, but its top rate was lower than in the two earlier runs on five nodes that gave 82 and 78%.

**`lag --rate 2500 --length 15s`.** No error reached the application, and the replicas agreed.

| one replica | throughput (95%) | p99 (1.5 times) | of saves alone | slowest (50 ms) | caught up in |
|---|---|---|---|---|---|
| frozen for 3 s | 100% | 1.25 | 1.47 | 16 ms | 0.2 s |
| 3 s behind, for 15 s | 100% | 1.15 | 1.24 | 16 ms | 0.2 s |
| 8 s behind | 101% | 0.94 | 0.89 | 15 ms | 0.3 s |
| frozen for 8 s | 101% | 1.35 | **1.60** | 17 ms | 0.3 s |
| stuttering | 100% | 1.02 | 1.07 | 22 ms | 0.2 s |

With all replicas frozen for 3 s, saves waited for those 3 s. With all 3 s behind, admission fell to 4 saves a second and status said why; the waiting work was done 2 s after they
had caught up. The slow log was replaced in 0.91 s (target 2 s), and the slowest save meanwhile took 134 ms.

**`neighbours --data 100MB`.** Beside a client that stops reading, Quillbox kept 100% of its throughput, with a p99 of 0.89 times and a slowest save of 38 ms.
The 10 MB cases are in [large-commits.md](large-commits.md#at-99d2e1e).

## One way to reopen, not two

[The rules](../docs/pacing.md) now have one folder, `pacing/`. After a stall, the limiter both took growing steps and jumped to half of the rate at which it was last open. We switched each off in the unit tests' model,
a server whose news is 0.3 s old. After five seconds of stall, with 0.70 of the capacity offered, it admitted in the first and second second:

| | with a history | if it began in the stall, as after a recovery |
|---|---|---|
| both | 0.31, 0.86 | 0.00, 0.29 |
| only the growing steps | 0.01, 0.51 | |
| only the jump | 0.31, 0.87 | 0.00, 0.01 |
| the jump, taking the rate of the first step for a history too | 0.31, 0.87 | 0.30, 0.87 |

We kept the last. That row was measured with a variant that noted the rate at every step while open. It overshot more when a flood began, so only the first step counts. No real cluster was measured.
One constant for smoothing in place of two lost a tenth of the first two seconds of a flood, so both stay.

Counting `const` items for batching, admission and the client's queue, 1aea678 had 102, and there are now 62. Nearly all of that came with [the new pipeline](commit-pipeline.md), which has one rule for batching.
