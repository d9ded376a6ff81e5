# Which server the client asks, and when

**As it stands:** a read goes to the replica with the least latency × (16 + requests in flight). One that already has a request leaving for it is favoured, as are the client's [zone](zones.md) and,
with data beyond memory, the shard's [home](beyond-memory.md). The next replica is asked after 4 ms and four of its usual latencies, or later while the first [answers other requests](cold-reads.md). Locations never expire.
Read versions go in [rounds a millisecond apart](batching.md). A silent proxy is pinged after 20 ms ([longer if it keeps answering only pings](many-clients.md)) and cut off about 40 ms later, and with none in reach the client uses a relay.

## The problem

One frozen replica must cost a request under 50 ms, and nothing once it is known. The client must use at
most half of FoundationDB's 0.9 to 1.6 ms of CPU for a save. And a server pays more for a system call than
for a message, so requests should arrive together.

The alternatives are switches in 204e322, removed in 57a54fb. All figures are from `bench quillbox` on one
32-core VM with a load average of 30 to 60 from other work, and data on tmpfs. **They are noisy**, and
where that hides the answer we say so.

## Hedging

A read goes to the best replica, and to the next after 4 ms plus four times *that* replica's usual latency.
Going by the next one's latency means that when all are slow, nobody hedges. The overdue request is kept,
and its replica gets nothing more until it answers. So there are no probes to time, and no read is
sacrificed to find out whether a frozen replica is back.

One of three replicas frozen for 3 s of 6, at 2,000 saves a second, two runs each:

| | slowest request, ms | save p99, ms |
|---|---|---|
| no freeze | 18, 23 | 10.5, 9.6 |
| hedged (kept) | 26, 12 | 12.8, 6.8 |
| not hedged | 3,013, 3,000 | 9.0, 4.5 |

We expected the unhedged p99 to be ruined too. It is not, presumably because requests that pile up on
the frozen replica raise its cost and steer the others away. Hedging saves the first few.

Read versions and the resolving of commits use the same code across proxies. A commit cannot be hedged,
so it goes to the proxy that answered last.

At first "too old" from any replica ended the read. But a replica may keep a shorter window than its
peers, so now the others are asked first (0e4182e).

## Batching, replica choice and timers

Medians of three runs, with the range. Five nodes.

| | 1,000 saves/s: saves per server CPU-s | client µs a save | 6,000 saves/s: saves per server CPU-s | client µs a save |
|---|---|---|---|---|
| as first built | 737 (711-861) | 360 (287-361) | 1,983 (1,790-2,507) | 197 (153-197) |
| read versions: send each round at once | 658 (654-805) | 339 (275-357) | 1,948 (1,719-2,240) | 170 (134-191) |
| read versions: gather for a timer tick | 928 (765-1,095) | 256 (247-294) | 2,224 (1,926-2,499) | 138 (129-182) |
| replica: latency × requests in flight | 569 (554-570) | 406 (326-462) | 1,697 (1,630-2,586) | 180 (177-206) |
| replica: round robin | 682 (681-814) | 407 (285-427) | 1,988 (1,676-2,033) | 209 (136-221) |
| an ordinary timer for each hedge | 766 (654-778) | 362 (335-374) | 1,987 (1,937-2,159) | 142 (130-187) |

The left half used one client thread and 10 MB of data, the right half two threads and 100 MB.

- **Replica choice.** We keep latency × (16 + requests in flight), so that a burst stays on one server.
  At the low rate that beats the textbook product by 30% in server CPU, outside the noise. At the high rate
  no difference shows.
- **Read versions.** A round leaves when the one before it is back, or after a few milliseconds. Always
  waiting for a timer tick saves about a quarter of the CPU at the low rate, but a sync's median went from
  0.86 to 1.54 ms. We kept the latency: an idle server has CPU to spare, and rounds grow by themselves under
  load. It may be worth trying again at the top rate on a quiet machine. (A busy client does now rest between
  rounds: see [read-versions.md](read-versions.md).)
- **Timers.** We guessed that a timer for each read would be dear, and built a table of coarse alarms that
  one timer sweeps. The guess was wrong. No difference shows above, and in profiles at 5,000 saves a second,
  timers and clock took 2.1% of the client's CPU with the table and 3.7% without. That does not pay for a
  module, so we removed the table, and each hedge has an ordinary timer. The rest of this page was measured with it.

Client CPU, load generator and checks included, is 0.08 ms a save at 9,600 saves a second on one thread,
0.12 ms at 4,000 and 0.36 ms at 1,000. FoundationDB's figure was not measured side by side here.

## A collapse that was not the client's

With 10 MB of data (169 folders) and 6,000 saves a second offered, many runs fell to latencies of seconds
and 600 µs of client CPU a save, and we suspected a storm of hedges. The profile was flat, and a closed loop
with 5,000 clients showed 9.6 attempts for each save: they were conflicts. With 100 MB, and a load generator
that no longer overlapped one editor's saves, none of 18 runs collapsed.

## The location cache

A stale location is harmless, so entries never expire, and are looked up again only when a replica fails a
read. One background loop does all lookups and brings 64 neighbours from each side. In the staged test, 1,000
concurrent reads of 1,000 cold shards cost at most 40 scans of the map. Lookups use a fresh read version, not
the transaction's: an old snapshot of the map would name the old owners for as long as the transaction lives.

## Replicas that share a write

The factor below is now two, and reads now share one timer: see [client-cpu.md](client-cpu.md).

With twelve storage servers, the reads of one round scattered over nearly all of them. Now a replica costs four times as much
unless another request is already waiting to be written to it (eb4c298). Client CPU at 13,000 saves a second went from 0.24 or 0.25 ms
a save to 0.23. The servers' CPU varied too much between steps to show a difference.

## A link that breaks between a client and its proxy

The cluster sees nothing wrong, so there is no recovery. Commits waited the 4 to 5 s until the connection was given up,
and where there was only one proxy, which then was any cluster under 28 nodes, nothing worked until the link healed.

- **A timeout on commits** was not built. Admission queues them on purpose, and fencing a queued commit adds load when there is too much.
- **A ping** tells a slow proxy from an unreachable one: after 100 ms with no byte from it, and 250 ms more, it is cut off, and its
  commits are resolved like any others in doubt. A ping cannot overtake a large commit on a slow link, so a node sends pongs unasked while one arrives.
- **Relays.** With no proxy in reach, the client asks a coordinator, which passes the request on. A proxy trusts it as a node, so it
  holds each request to its caller's own rights first. Asking for a recovery instead would let one client's bad link stop everybody.

In the staged test the pause is under 550 ms of virtual time, once, and the commit that was held up does not land when the link heals.

On real sockets, with one client's packets to the proxy's port dropped for 7 s at 1,000 saves a second, the longest gap in commits
was 452 ms. But a few saves still took 3.9 s: the pause bred conflicts, and their losers waited for turns at the resolver, behind
the same broken link. Resolvers' links are now watched too, and a loser who is cut off backs off instead.
The same run then had a gap of 427 ms, and its slowest save took 727.
