# Overload, priorities and lag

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

A backlog of 20 ms with 192 reads made no difference that we could see, and was not kept.

## Overload

`cargo bench -p ledgerline-cli --bench scenarios -- overload --backlog 500ms`: Quillbox at three times its rate
at saturation, for five minutes, on 5 nodes of 1 GiB. A quiet machine with a real disk, `46b0074`.

| | target | measured |
|---|---|---|
| goodput | 85% | 103% of 16,900 saves a second |
| recoveries | 0 | 0 |
| peak memory | the budget | 0.78 of it |
| slowest status; slowest system transaction | they work | 59 ms; 188 ms |
| p50 in the first second afterwards | normal in 2 s | 16 ms, and 12 ms in the next |
| p99 afterwards | normal in 2 s | **missed**: still minutes after 4 s |

That p99 belongs to saves that began during the overload and were still being retried, at 4 attempts a save
over all. We take them to be those of the hottest shared folders: a hot range gets one round for each 100 ms or
so under overload, falls behind all the while, and must then work off its own line (see hot-ranges.md).

The same scenario once ran at ordinary priority on a machine with a load average near 100, on which other runs
had the higher priority. It got 21% of the rate measured at its start, and 9 recoveries. The processor time that it
was given was not recorded, so this shows only that a starved machine still trips failure detection.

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
