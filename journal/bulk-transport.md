# One transport for bulk

**As it stands:** all bulk moves against the window of its connection, which follows the receiver's reports (`rpc/src/pacing.rs`). That is the only congestion controller.
Between nodes, bulk has connections of its own. Loans, pieces and chunks stay, since they answer other questions. A large commit is followed by a rest only if it held others up.

## The problem

Four controllers sat on top of TCP, each with its own constants: for connections, for the pieces of a payload, for runs of a log, and for copies of shards.
Yet one small writer cut uploads of 5 MB to a fifth, and [the largest commit had no margin](bugs/largest-commit-has-no-margin.md) on a narrow link.

## What the window has replaced

| | before | now |
|---|---|---|
| pieces of a payload | one more or one fewer in flight for each reply, on the connection that commits use | as many as the window takes, on a connection of their own |
| runs of a log | pieces that the copier sized by pings, a checksum, and encoded runs that the source kept between requests | one paced reply |
| chunks of a shard | an allowance at the destination, with a ping for each chunk | the source cuts a chunk to its share of eight windows. `--copy-rate` is as it was |

## Where the plan was wrong

The plan was that one byte credit for each node would bound memory and links together, and replace loans and pieces too.

- **Credit for a link is not credit for memory.** A link's comes back when the bytes are read, and memory's only when the whole payload is decided. If each log grants memory, four logs fill with different payloads,
  of which none reaches three. They must grant in one order, which takes one granter, and that is the sequencer's loan. It must also take credit back from a slow proxy, which is the recall. So loans stay. This is by reasoning: we built no other.
- **Pieces are a framing, not a controller.** A frame of 10 MB cannot be given up halfway without closing its connection, and a log counts pieces against its cache as they come.
- **A short queue is not "behind commits".** With runs as plain paced replies, three logs were replaced as far slower than their team in the story that copies held commits. The least window is 43 ms at 12 Mbit/s, and a log is late from 5 ms.
  So the copier reads for 200 ms and then rests for 400. That is a cost: for a third of the time, commits on a narrow link meet about 30 ms of queue, where they met 10 ms for two fifths.
- **Logs that forward pieces** would carry 10 MB in a third of the time, but a slow log in the chain needs a second route. We did not build it. Letting the fourth log wait takes a dozen lines.
- **Uploads were not slowed by any transport,** but by the rest after each one.

## Uploads

`ledgerline-bench uploads --nodes 7 --unpinned`: uploads of 5 MB, alone and then beside 400 small transactions a second. Each cell has MB/s alone, MB/s beside them, and the p99 of the small ones.
These are single runs with steps of 2 or 3 s, on a machine that builds kept full.

| in memory, on loopback | one uploader | eight |
|---|---|---|
| a rest of five times each commit | 232, 55, 8 ms | 255, 41, 6 ms |
| no rest | 193, 203, 10 ms | 284, 218, 13 ms |
| and four commits at once | 192, 198, 14 ms | 198, 265, 25 ms |
| and chunks of 600 kB in place of 300 | 198, 239, 14 ms | 246, 246, 47 ms |

| on a disk, at 1 ms, with no rest | one uploader | eight |
|---|---|---|
| one at a time, chunks of 300 kB | 111, 57, 17 ms | 178, 39, 25 ms |
| one, 1,100 kB | 120, 99, 26 ms | 159, 116, 28 ms |
| two, 600 kB | 119, 100, 20 ms | 183, 154, 25 ms |
| three, 300 kB | 119, 76, 15 ms | 160, 138, 34 ms |

So about a megabyte should be in flight. But for four logs at 1 Gbit/s that is 32 ms, so chunks grow to 500 kB, and a second commit starts, only while chunks commit within 10 ms.
The rest stays for what chunks take beyond 20 ms, for a backlog, and for commits of over about 8,000 keys, which a resolver checks at once.

A backlog used to cost a whole second, however brief it was, and one shard move then cut the story's rate to a third. Now that rest ends with the backlog.

With those rules, on a disk at 1 ms, in three alternating runs with steps of 3 s. "Before" has the old rests, and already the one window.

| | MB/s beside small ones | share of the rate alone | p99 of the small ones, ms |
|---|---|---|---|
| one uploader, before | 22, 24, 15 | 11, 12, 7% | 12, 8, 18 |
| after | 157, 140, 170 | 74, 70, 75% | 25, 44, 10 |
| eight, before | 25, 25, 29 | 9, 10, 11% | 18, 14, 10 |
| after | 261, 229, 223 | 93, 97, 82% | 16, 21, 29 |

So the p99 missed its 25 ms in three steps of six. In memory, with builds paused, one run kept 73% and 80%, with 10 and 23 ms.
On loopback, six steps had 6 to 10 ms and one had 2.8 s, which we could neither repeat nor explain. Three more had up to 400 ms, in a run in which uploads alone also fell to a tenth.

**The cost to a busy cluster is not settled.** In `neighbours` on a starved machine, Quillbox kept 32% and 51% of its rate beside commits of 10 MB, against 94% in one run before.
Our guess is that those commits raise the queueing delay, for which only others were slowed. So large commits now also rest while read versions are held back.
One pair of runs since had cores to spare: both builds kept 100%, and p99 rose 2.3 times, against 7.3 before. The starved case has not been repeated.

## A conflict without reads

A node hangs up on a client whose requests take too much memory, and a proxy can seem silent behind megabytes. The client then fences its attempt, and `Interrupted` is 1020 in the C API.
A commit of over 512 kB now gets `Overloaded` instead. A smaller one that shares the broken connection still gets 1020, as in a failover. We found the cause by reading, and tested it on a cluster that loses the request.

## Review

A second reader, who wrote none of this, read it for lost and reordered bytes, leaks of credit, deadlocks, memory, reconnects and starved machines. Nothing that was found loses data or answers wrongly.

| found | fix |
|---|---|
| Word that a payload is settled still took the connection for commits, and could overtake the pieces. A slow fourth log then kept up to 10 MB for each proxy, beyond the loans. The ping before a loan is returned no longer waited for the pieces either | Both follow the pieces. Found by reading |
| That showed another. If a socket took less than the window, reports came promptly, the window kept growing, and pieces queued in the proxy for longer than a failure timeout. In the story of a recalled loan, a log then held 16 MB, on 12 seeds of 12 | A full socket bounds the window |
| A copier that vanished in the middle of a run kept the source's room for over a minute, where it had been 5 s. A small node gave no run to anybody meanwhile | The source hangs up after 5 s without progress |
| The story of that, `a_small_node_keeps_one_large_run_at_a_time_for_those_who_copy`, had become **weaker**: with whole runs, it abandoned none | It cuts a copier off in the middle of a run |
| A source that sent a byte every few seconds kept its copier for ever | It must send 16 kB in 5 s, as before |

The other change to a story only drops an expectation of failure.

These hold. A log refuses a piece whose offset does not follow the last, so a reconnect fails a transfer and cannot splice one. Credit is an offset of one connection, and ends with it.
A log that is left to wait cannot be counted as a holder, and goes on as soon as any other ends or fails. Two lanes interleave chunks only as two proxies always could.

These costs remain. The first large payload in 30 s dials its logs, so a proxy that can open no new connection now causes a recovery. If a log falls silent after another was left to wait, the transfer takes up to twice as long.
