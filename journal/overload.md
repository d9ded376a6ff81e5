# Where a third of the goodput went, and serving the newest first

**As it stands:** a client serves its queue in order of arrival. Serving the newest first raised goodput, but starved old work: a p99 of 32 s,
against 2 s in order. We would rather lose the goodput. It was removed in cd773d5.

**The times after which "p99 is normal" are lower bounds.** Those measured from 6cae75b until dd71598 counted to the first four good windows, not to the end of the last bad one,
so a relapse would not have shown. Where one met its target, we withdraw that claim.

Under three times its top rate, Quillbox kept [66% of that rate](admission.md#at-99d2e1e). All runs below are of the `overload` scenario, with five nodes and the clients on 16 cores and the data on tmpfs, unless we say otherwise.
Builds filled the rest of the machine, and the same run's speed moved by 15% from one minute to the next. So trust the counts more than the rates.

## The cause

The scenario now says what each save costs, its syncs included. To test the guess that waiting syncs have more to fetch, a temporary build let a sync take its cursor *after* it had its read version.
That is no fix, since a real device's cursor is as old as its request. One cluster, floods of 10 s:

| | saves a second | reads a save | conflicts a save | servers' µs | clients' µs |
|---|---|---|---|---|---|
| 2,400 clients in closed loop: the top rate | 30,414 | 9.3 | 0.04 | 197 | 102 |
| 9,600 clients | 28,834 | 12.8 | 0.04 | 213 | 130 |
| the flood, 68,600 in flight | 19,370 (**64%**) | **19.9** | 0.03 | 284 | 235 |
| the same, with fresh cursors | 26,147 (86%) | 8.5 | 0.04 | 219 | 126 |

- **22 of the 36 points are old cursors.** Nearly all the waiting is in the client, for a read version, and in order of arrival everybody waits as long as the queue is deep.
- **Almost nothing is wasted.** No transaction failed, and a save took 1.04 attempts. The generator's six threads were three quarters busy.
- **A few points are the top rate's own brevity.** In another run 2,400 clients did 28,800 in their first ten seconds and 27,700 over 40 s. We still judge by the 6 s.
- The rest, we think, is the flood's first half second, in which the valve lets in too many and then too few.

## Options

No order changes the *mean* wait of a given number in flight. But a sync's cost stops growing once the whole folder has changed, so it is cheaper for a few to wait very long than for all to wait a second.
The same goes for any request that its caller gives up on. These were temporary builds. Rows that share a run took turns every 3 s.

| run | | saves a second | reads a save |
|---|---|---|---|
| 1 | in order | 19,400 | 19.9 |
| | newest first, with one place in 16 for the oldest; one in 1,000 | 22,300; 23,600 | 11.5; 10.4 |
| 2 | one in 32, for 75 s, with the valve as it is | 23,700 | 13.7 over all |
| | the valve aims at 20 ms of drag, not 8; ignores drag | 25,000; 24,200 | |
| | it steers by the least drag of each step; and a client may have 2,048 reads in flight | 24,000; 23,300 | |
| 3 | one in 256, with 8 rounds in flight; 4; **2** | 27,600; 25,700; **31,400** | 11.8; 11.4; **10.0** |

In an earlier run like the third, 8, 4 and 2 rounds gave 23,000, 25,000 and 24,800. The valve was not the trouble, and is unchanged. But rounds that wait at the valve grow old there, in order, so a client with a standing queue now sends two, and more only if it is far away.

Not built: **refusing work.** A retryable refusal helps nobody, since the retry loop brings the same old cursor back. Any other would fail programs that only wanted to run many transactions at once. An application that wants to shed can set a timeout.

## Afterwards

When the load ends, a second's worth of the application's work is still waiting, and it is now very old and dear. Ten nodes, four of them kept for the pipeline, floods of 12 s, 104,650 in flight:

| those who were passed over go | goodput | p99 of new saves in the 2nd second (7 ms before) | it is normal after | the last old one ends after |
|---|---|---|---|---|
| as fast as they can | 100% | 177 ms | 3.8 s | under 4 s |
| **8 at a time from each client, every 4 ms** | 103% | **8.4 ms** | **0.6 s** | about 10 s |
| every 8 ms | 91% | 8.3 ms | 0.4 s | about 17 s |

We chose the second: they are late anyway. `client/src/cluster/waiting.rs` has the design. The order changes only after a queue has stood for 2 s, so a recovery's backlog is still served in order, and so is batch work.

**The scenario measured two things wrongly.** Its "normal" came from the seconds straight after saturation. It is now 1.5 times the p99 of the quicker of two calm spells, and at most 25 ms.
And it took the p99 of all saves that *end* in a window. That counts the overload's own saves, which are slow before the load ends, so it mostly tells how much the application chose to keep waiting: with `--backlog 2s`, no store could pass.
It now prints that and the p99 of the saves that begin afterwards. **By the old measure we have become worse,** from 2 to 4 s to 10 or more.

## Results

One run of each. Every audit passed, with no recovery and no failed transaction.

| | goodput (85%) | p99 is normal after (2 s): new saves | all saves |
|---|---|---|---|
| Quillbox, five nodes, 60 s | **95%** of 28,022 | **not in 16 s**: see below | not in 16 s |
| the same for 30 s on a real disk, before the 4 ms | 98% of 25,613 | not in 10 s | not in 10 s |
| Quillbox, ten nodes, 12 s | **103%** of 41,811 | **0.6 s**, to under 11 ms | over 9 s |
| the same for 60 s, at 6ca3a44 | **79%** of 50,325 | **12.2 s**: 606 ms in the 2nd second, 21 in the 3rd, 14 in the 4th | 12.2 s |
| the same for 12 s, in order of arrival | 60% of 41,893 | 3.6 s | 3.6 s |
| the mix, five nodes, 20 s | **99%** of 138,551 | **1.2 s**, to under 10 ms | 11.6 s |

**The longer run on ten nodes misses both targets.** Its 39,973 saves a second are 95% of the two other runs' top rates. Its own top came from 6 s in which a save cost the servers 166 µs, where the others had 202 and 217,
so the machine was probably quicker just then. A build and another cluster ran beside its aftermath. It needs repeating on an idle machine, and for the full five minutes.

Without a standing queue nothing should change. The old client and the new took turns on one cluster, on 8 cores, twice each for 5 s:

| | old | new |
|---|---|---|
| save p99 at 12,000 a second, ms | 27; 18 | 18; 23 |
| saves a second with 2,400 clients | 20,190; 22,780 | 23,993; 20,210 |
| their p99, ms | 197; 145 | 241; 234 |

We do not know whether the last row is noise. When all parties held 8, it was 181 and 188 against 206 and 166, but the rate was 4% lower.

Beside 5,000 clients of batch priority, on 8 cores, Quillbox kept 100% of its rate with a p99 of 1.14 times.

A staged test with a client 100 ms from the cluster found two faults, which were mended by 6ca3a44. Its callers came only when a round ended, so it seemed to have no newcomers and kept to the order of arrival. Then it took them all for old, and its rounds went a quarter empty.

**The price:**

- One transaction in 128 waits up to 128 times as long as it would have, and those that were passed over may wait for the whole overload.
- A client that starts over 2 s of work at once at normal priority, *and* keeps starting more, works off the old at only 2,000 a second. Such work belongs at batch priority.
- With thousands of clients the queue is at the valve, which still keeps to the order of arrival, for up to a second. We have not measured that.

## Five nodes do not recover, for another reason

The unexplained p99 of 60 to 100 ms at the usual load has a cause. Below ten nodes, the node with the sequencer, proxy and resolver also holds a full share of the data. At saturation its replica falls behind, by 0.15 to 0.3 s each second, and admission rightly ignores one replica.
Afterwards it catches up on the event loop that every commit goes back and forth on. At 10,000 saves a second, after 36 s of saturation:

| the replica is behind by, s | 6.4 | 6.2 | 5.3 | caught up just now | 0.1 | 0.1 |
|---|---|---|---|---|---|---|
| save p99, ms | 95 | 82 | 57 | 39 | 12 | 9 |

It was 22 s behind after the flood of 60 s. **The logs keep all that it lacks:** we stopped a flood of three minutes when the cluster's files reached 18 GB. Now that overload commits as much as saturation does, it has saturation's problem.

| tried, and not kept | |
|---|---|
| a replica that is behind its node's proxy applies 4 or 16 times as much in a row | it fell behind as fast |
| it rests between slices | p99 of 28 to 59 ms against 85, but a p50 of 12 to 18 ms, and it is slower to catch up |
| clients count that node as 8 times as dear for reads | p99 of 10 to 12 ms against 11 to 18 once it has caught up; at 16 times it still fell behind |

**So admission now waits for that one replica** (cb17b8f), while its node is saturated and it is under 2 s behind. A rate at which it falls behind was never one that the cluster could keep.
Giving the node fewer shards would move data after every recovery, so we did not build that. Five nodes, floods of 30 s, on a busy machine:

| lag counts from | goodput | it ends behind by | p99 of new saves is normal after |
|---|---|---|---|
| never (60 s) | 95% | 22 s | over 16 s |
| 400 ms, as for teams | 97% | 0.8 s | 2.6 s |
| **100 ms** | 101% | 0.7 s | 0.6 s, to a laxer 22 ms for 14 |

A second reader's doubts stand. The rule lets go at 2 s, so a replica that overload takes past that falls behind as before. One that is catching up after an absence slows the cluster for its last two seconds.
And no test but this scenario reaches the rule.

## The full five minutes


At cb17b8f, in the `dist` build, on an idle machine with a real disk. One run of each, with no recovery and no failed transaction.

| | top rate, for 6 s | goodput (85%) | servers' µs a save: at the top; in the flood | p99 is normal after (2 s): new saves | all saves | on disk at the end |
|---|---|---|---|---|---|---|
| five nodes | 30,453 | **83%** | 191; 218 | **4.2 s**, to under 24 ms | 8.6 s | 6.8 GiB |
| ten nodes | 48,189 | 89% | 207; 209 | 1.4 s, to under 11 ms | 9.6 s | 7.8 GiB |

**Where the limit is.** Every node of the five kept a core busy throughout, and a save took 1.03 attempts and 10.6 reads, so little is wasted. Each save just cost a seventh more than in the best six seconds.
We take that to be compaction, which six seconds hardly start, but have not run five minutes of plain saturation to show it. Afterwards the sequencer's replica had 0.9 s to make up, beside the old saves: p99 was 37 ms after one second and 26 after three.

The slowest save waited 251 s. That is the price of the new order, for an application that never gives up on a request.
