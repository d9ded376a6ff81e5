# The front's threads and rounds

**As it stands:** calls between a node's roles end within one turn of its event loop. Rounds are 0.5 ms apart while there is CPU to spare, and up to 1.5 ms when there is none.
A front whose thread is 85% busy gives its sockets and TLS to two socket threads. Roles still share one thread.

**The problem.** One thread orders all commits, and was full at about 32,000 saves a second. At 7f152596 and 12,000 a second it took 53 µs a save, 42% of that in the kernel, and a log's thread 46%.
The largest items were waking the receiver and going to sleep. No function of ours had over 1.2%.

## One write to each log for a round

By reading the code, a lone front wrote to each log three times a round: the payload, the watermark, and the decision. Each call from proxy to sequencer to resolver passed through a task of the event loop, where the connections' writers ran too.
Now the calling end of such a connection runs among the roles, and a scope keeps the thread while its tasks wake each other. `FuturesUnordered` takes that for yielding, so `Tasks` has its own run queue.

Alone, on 11 nodes at 12,000 a second, one run each: the four logs fell from 1.46 cores to 1.15, and the front from 0.62 to 0.57. The machine was busy, and the new build's run fell behind for some seconds, which batches by itself. So that is an upper bound.

## Rounds, threads and wake-ups, each alone

16 nodes on 16 cores of a quiet machine, 1 ms, in memory, on top of 9b073c5a, before early reads. One cluster for each rate had its settings changed between steps of 4 s. The first row is the range of three steps, and the others are one.

| rounds, ms | socket threads | least time between wake-ups, ms | 15,000 a second: p50, ms | cores, all; front | 24,000: p50 | cores, all; front |
|---|---|---|---|---|---|---|
| 1 | | | 10.8 | 6.1 to 6.3; 0.76 | 11.4 to 12.2 | 7.2 to 7.7; 0.90 |
| 0.5 | | | 10.4 | 6.8; 0.89 | 12.1 | 8.9; 1.00 |
| 2 | | | 12.4 | 5.6; 0.67 | 14.0 | 7.2; 0.82 |
| 1 | 2 | | 11.2 | 7.1; 1.24 | 12.6 | 8.9; 1.32 |
| 1 | | 0.25 | 11.5 | 6.7; 0.73 | 13.0 | 8.6; 0.86 |
| 1 | | 0.5 | 12.4 | 5.9; 0.67 | 13.5 | 7.2; 0.77 |
| 2 | | 1 | 15.8 | 4.9; 0.55 | 17.2 | 6.4; 0.68 |

- **Short rounds gain 0.4 to 0.6 ms at low load, and nothing at 24,000.** So the controller publishes the load of whatever is busiest, and rounds lengthen from 50% of it on (`pacing/rounds.rs`).
  They still grow with proxies and teams, half as fast while idle: every team still sends every storage server a message a round.
- **Socket threads cost about a core, and gain nothing with few plain connections.** We had guessed that they would pay from 70% busy. With that threshold they were on at 15,000 a second in two runs of three.
  So they start at 85%, where the other choice is a recovery that parts the front. They carry bytes and leave framing to the node. That costs a copy, but quotas, time slices and pings stay in code that the simulator runs.
- **Moderating wake-ups lost.** A loop that ran out of work slept out an interval before it waited for events. It saved CPU only at 1 ms, for 3 ms more in each save.
  [The patch](patches/wake-up-moderation.patch) applies to the commit that adds this entry.

All together against 9b073c5a, three alternating runs each. This build still moderated wake-ups, started its threads at 70%, and had rounds of up to 2 ms.

| saves a second offered | before: p50; p99; cores | after |
|---|---|---|
| 2,000 | 9.1 to 9.3; 12 to 15; 3.5 to 3.8 | 8.5 to 8.8; 11 to 12; 3.8 to 4.0 |
| 15,000 | 10.8 to 11.4; 16 to 17; 6.0 to 6.1 | 11.1 to 11.2; 15 to 17; 6.3 to 6.9 |
| 30,000 | 16 to 23; 43 to 60; 9.4 to 9.6 | 18; 49 to 80; 9.7 to 10.1 |
| 42,000 | did 35,100 to 39,200 | did 33,800 to 36,300 |

That is no gain above 2,000, and the reason for the thresholds as they stand, which have not been timed.
Nor has a gain from socket threads been shown. They are meant for TLS and for many connections, and our one comparison, over 600 connections, was on a machine too busy to tell.

## A bug that a reader found

A socket thread closed a failed socket at once, while `packets.rs` still listed its descriptor. A new connection to the same address could get that number, and the node then panicked when both had ended.
The socket now closes with its pipe, which the model check asserts.

## Leads

- **Parting the front did not help on shared cores.** At 38,000 a second, one front had a p99 of 136 ms on 10 cores. Once parted, most steps had 600 to 1,700 ms, on about 12. We have not found why.
- The clients took 10 of their 12 cores at 42,000, so they may have been the limit.
- A thread for the resolver would split the one write to each log again. We did not build it.

## Review of connections that move

A reading by somebody else found no lost or reordered frame. Frames count as unhandled until the node's thread has dealt with them, so a reader that comes back cannot overtake its inbox, and one that fails waits for it to empty.
Both threads check trust and size in one function. The founding, a restore's locks and the priority are still checked on the node's thread. The simulator takes the inbox's path in about a third of its seeds, but has no real threads.
