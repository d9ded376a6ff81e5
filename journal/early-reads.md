# Early reads

**As it stands:** a transaction's first reads leave with its request for a read version, at the newest version that the client knows. They are used only if the resolvers prove that their ranges have not been written since. It is on, with no switch. [`early_reads.rs`](../crates/protocol/src/early_reads.rs) has the rules.

## The problem

A read version takes two round trips, and the first reads then took a third. Few of the rows that they read had changed meanwhile.

## Who picks the version

| option | for | against |
|---|---|---|
| Storage answers at its newest version. Not built | More reads are proven for a client that has been idle | Every reply needs a version. That can lie above the read version, among versions that a recovery uses again, so it needs a generation too |
| **The client names its last read version or commit, its *base*** | Storage sees an ordinary read, so moves and hedges need no new rule there. The proof is the conflict check that a commit from that version would get | A write since the base refutes the read, even if storage had it. A client that has been idle for a second reads in the ordinary way |

Each request to storage has its own probe, for its whole range. So selectors, limits, pages and the read cache need no rule of their own.

## What it gains

Modelled: `ledgerline-sim --seed 1 --nodes 16 --rate R --data 100`, with a round trip of 1 ms, for 400 or 500 ms, one run each. The runs at 15,000 had 16 clients, but for the last row, which had six. The model charges for messages and bytes, and not for comparisons.

| p50 in ms: save; sync | 2,000 saves a second | 6,000 | 15,000 | client CPU a save at 6,000, µs | saves per server CPU-second at 6,000 |
|---|---|---|---|---|---|
| 44805d6c, early reads off | 7.9; 4.8 | 8.3; 5.1 | 10.7; 5.9 | 267 | 2,289 |
| 44805d6c | 7.0; 3.7 | 7.3; 4.0 | 9.2; 4.7 | 266 | 2,253 |
| the same, with clients' rounds 0.5 ms apart | 6.7; 3.4 | 7.0; 3.7 | 9.5; 4.6 | 290 | 2,195 |
| the same, 0.25 ms apart | 6.6; 3.3 | 6.9; 3.5 | 9.1; 4.4 | 314 | 2,149 |
| 017ba140, whose servers' rounds follow load, with no interval after a lone transaction | 6.2; 3.4 | 6.7; 3.7 | 8.1; 4.6 | 262 | 1,984 |

The aim at 15,000 was 6.5 and 4, and the model misses it. It has no socket threads, and its front is 95% busy there.

Clients' rounds stay 1 ms apart: shorter ones gain 0.3 to 0.5 ms for 9 to 18% of a busy client's CPU. But no interval follows a transaction that was alone, since that held a program with one transaction at a time to 1,000 a second. That change was not measured by itself.

Real processes were run only on a machine with a load average near 90 on 32 cores: 11 nodes, through the C API, 6 s a step. The runs show that reads through the C API are early, and cannot settle their cost.

| early; not early | save p50, ms | of that, first reads | client CPU a save, µs | saves per server CPU-second |
|---|---|---|---|---|
| 2,000 a second | 26; 32 | 0.3; 3.9 | 443; 423 | 1,173; 1,203 |
| 7,000 | 62; 56 | 1.0; 6.4 | 212; 198 | 3,980; 3,536 |
| 2,000 again | 43; 58 | | 358; 311 | 1,403; 1,672 |
| 7,000 again, of which 2,537 and 4,448 were done | 2,992; 631 | | 309; 277 | 2,201; 3,913 |

The client's CPU was higher in all four, by 5 to 15%. In the last pair the nodes got 1.15 cores in all, and neither kept up. Whether early reads make such starvation worse is open.

## What is left

Modelled, from the last row above, in ms.

| step | floor | at 6,000 | at 15,000 | the rest goes to |
|---|---|---|---|---|
| read version | 2 | 3.1 to 3.3 | 3.8 | the client's round, 0.5 on average; the proxy's, 0.25 to 0.75; the front's queue; the third log |
| first reads | 0 | 0 | 0 | |
| a sync's second reads, which half of them make | 0.5 | 0.4 | 0.7 | |
| a save's commit | 2.5 | 3.6 | 4.2 | the proxy's and the sequencer's rounds; the front's queue; the third log |

A hot key gains nothing: its commits read at a turn's version, and not early.

## Bounds

- Early reads reach storage before admission. So a request that is held for 10 ms gets no proof, and a client stops while over a fifth fail, after losing about 1,000 reads. Random runs never use that credit up, so only a unit test covers it.
- A request has at most 128 probes and 16 kB. A probe gets 512 comparisons, and all probes about a quarter of a resolver's time, the smallest requests first. No test floods these.
- A read version waits at most 4 ms for its proofs, so a frozen resolver stops no reader. It then spoils [only the early reads of its own keys](departures.md).
- The proxy finds mutations without a conflict range in one pass, by matching both lists in order. A commit with over 256 writes has sorted them, and so may count as writing one wide span. That refutes early reads needlessly, and makes no conflict.

## How it is checked

[The model](../crates/models/src/early_reads.rs) runs the shipped shares, resolvers and rule, and finds a stale read without each of 14 rules. Shard moves and chunks are abstract there.

Its first version failed with no rule removed. A forced recovery drops the read version itself, the old generation still gives it out, and a server of the new history answers. The model's server answers an ordinary read at that version with the same rows. So for that case the model asks only that both agree.
By a reading of `Store::check`, a real server does not answer for such a version: it is behind until it applies the leap, and then finds the version too old. Only the leap's last five seconds can be read, and a dropped history has none of those unless it had leapt to the same place.

The simulator's recorded workloads all awaited their read version first, so none would have made an early read. One now does, and writes without conflict ranges. In 300 seeds, 66,940 early reads were used and 26,306 refuted. Seven of the nine `early-` mutants fail within 13 seeds. `early-lagging-resolver` and `early-base-above-version` outlasted five minutes of seeds, and fail the model.
