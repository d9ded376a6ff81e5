# One cost, and a fair queue

**As it stands:** replaced by [the one admission rule](one-admission-rule.md). Until then, a proxy charges each request to its principal by one cost function, and every rate limiter serves a weighted fair queue (`pacing/fair_queue.rs`).
A commit that costs more than its *allowance* waits at one limiter, which gets only spare capacity. The heavy hitter stays, as one account. A [tenant's](tenants.md) weight is its share, and any other's is 1.

## The problem

`Proxy::on_commit` consulted two heavy-hitter accounts, two limiters and two gates, which measured a commit in four ways. Limiters served in order of arrival, so a client with more requests waiting got more.
Commits that overtook a heavy hitter's, or held a turn, were pushed onto the front of the queue, so among themselves the last went first.

## What changed

| before | now |
|---|---|
| work, work with lookups, work at its worst, and a count of appends | `Transaction::cost` |
| two accounts | one |
| two limiters, and `bulk_gate.rs` with two trickles | one limiter, and an allowance: 12 kB for a heavy hitter, 64 kB in a backlog of 250 ms, 4 kB in one of 500 |
| order of arrival | start-time fair queueing between principals, and order of arrival within each |

One principal's connections share a flow. With a flow for each, 2,000 equal connections in an open loop would have queues of very different lengths, and the order of arrival would be lost.

**The price of one account:** an append counts as 64 kB for everybody. So a heavy hitter's appends begin at 250 a second, where they began at 1,000, and reach the same ceiling of 5,000.
And beside a client that makes 1,000 appends a second, a flood of plain writes is heavy only from 128 MB a second.

## What a fair queue does not replace

- **The heavy hitter.** A queue orders only those who wait, and nobody waits until a backlog is reported, 0.3 s late. Limiters then hold storage half a second behind, which every reader feels.
  So a flood of dear commits must be paced before that. Pacing everybody's dear commits in that way would slow every bulk load. That was argued, and not run.
- **[large-commits-outrun-storage](bugs/large-commits-outrun-storage.md).** Both of its open tests still fail. We had expected the allowance of 4 kB to mend the one with small commits.
- **[small-commits-slow-hot-key](bugs/small-commits-slow-hot-key.md)** and **[busy-queues-slow-hot-key](bugs/busy-queues-slow-hot-key.md).** Their queues are in event loops, before any that we order.
  A client could hold back new transactions whenever a line stands and its read versions are slow. But it cannot tell its own queue from others', and would then starve its bystanders for nothing. We did not build that.

## Slow turns

A connection paid five times the length of each slow turn, and the penalties added up. So one stall of a client that held a hundred turns took its turns away for a hundred times as long, and its conflicts fell back on waits of up to a second.
Turns that overlap now cost one penalty, and one that has kept nobody waiting and nobody out is free. Each range is still held for at most a sixth of the time.

`ledgerline-bench quillbox --rate 100000 --clients 1500,4000`, with steps of 3 or 4 s and data on tmpfs, one run each. Other changes lie between the two builds, and each overload had one recovery.

| | saves a second | p50, ms | p99 | p99.9 | slowest | attempts |
|---|---|---|---|---|---|---|
| 4,000 clients, before | 53,000 | 32 | 176 | 2,695 | 8,290 | 1.09 |
| after | 47,200 | 38 | 123 | 185 | 432 | 1.05 |
| 100,000 a second offered, before | 43,100 | 2,918 | 4,098 | 4,497 | 7,574 | 1.14 |
| after | 46,900 | 1,989 | 2,812 | 3,348 | 4,202 | 1.13 |

On the later build, `ledgerline-bench hot --length 2s --rate 25000` gave one key 232 commits a second, while the others kept 101% of their rate at 1.14 times their p99. **The target of 350 is missed.**
A turn is three round trips and a sync, so it needs [the value to come with the turn](hot-ranges.md#sending-the-value-with-the-turn), which gave 266 when we had it.
At 1 ms, with a sync of 0.7, a turn can give no more than 270 a second, and with the value 370. But 232 a second is 0.6 ms above that floor, so the value would give about 300. We did not build it again.
