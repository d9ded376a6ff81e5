# The front's threads and rounds

**As it stands:** calls between a node's roles end within one turn of its event loop. Rounds are 0.5 ms apart while there is CPU to spare, and up to 1.5 ms when there is none.
A front whose thread is 90% busy gives its connections to as few socket threads as can carry them, four at most. It then touches no mutation of an ordinary commit. Roles still share one thread.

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

## What a message costs

The rest of this entry is on top of ee025381: 16 nodes on 16 cores, 1 ms, in memory, one proxy, steps of 4 s, and one step for each figure. Compilers were paused, but the VM had other work, so a tenth is noise.

One thread sent to four others over loopback TCP, twice a millisecond:

| bytes | the receiver | the sender's time for one send, µs | until it is read, µs |
|---|---|---|---|
| 100 | spins | 10 to 13 | 13 |
| 100 | sleeps | 25 | 64 |
| 30,000 | sleeps | 28 | 69 |
| 150,000 | sleeps | 63 | 123 |

So a round's dozen or more writes cost the front 0.3 ms whatever they carry, and waking a socket thread costs as much as one of them.
The front is 57% busy at 2,000 saves a second, 76% at 15,000 and 92% at 38,000. **Busy time says little about what it has left.** Reno in place of BBR changed no time in the table.

**We did not try io_uring for sockets.** On a log, `sendto` had 13.5% of the thread and `tcp_sendmsg` under it 12.8%. So one submission for a turn's sends would save under 1%.

**Why a parted front was slower.** The recovery in each saturated run was the controller adding a proxy at 85% busy. By then the clients had 9 or 10 of their 12 cores, and each forwarder 0.7 to 0.9 of its one.
Parting adds two round trips and more messages. At 7f152596 and 35,000 offered, the forwarders were then 0.6 ms late, a save took 1.2 attempts, and the front's and logs' threads were at most 50% busy. With one proxy and 1,500 clients, that was 0.14 ms and 1.02.

## Whole connections on the socket threads

The first socket threads carried bytes, and left the checksum, the decoding, six passes over the mutations and the payload's encoding to the node.
Now a connection is one future, which moves between threads, and its socket follows. A socket thread checks a commit and sums up its mutations, and the first thread to write a payload encodes it.
The pipes, their model check and the thread for large writes are gone. What the threads share is a `Signal` and library channels, so a test with real threads moves connections at random, and the simulator provokes the inbox. They now have [a model check](cache-misses.md#the-model-check-of-the-socket-threads) again.

| | no socket threads | one | three |
|---|---|---|---|
| 15,000 a second: save p50, ms; the front's own thread | 7.3; 0.75 | | 7.7; 0.69 |
| 38,000 a second: the same | 16.6; 0.92 | 17.0; 0.76 | |
| 1,500 clients: saves a second | 36,300 | | 41,500 |

With three threads at 15,000, waking them took 23% of the node's thread. So a thread is added only when the others are 75% busy. The host withheld 2.3 cores in the step of 36,300, so that gain is an upper bound.

At 36,000 a second, the front's own thread then went to checking batches (22%), proving early reads (16%), making shares (9%), taking commits in (7%), answering them (5%) and the kernel (9%).
A first byte now decides most comparisons with the ends of the key space. glibc's `memcmp` takes 99 ns for an empty Rust slice, against 2, since its masked load faults on the dangling pointer. `memcmp` fell from 12% of the thread to 6%.

## What failed

- **Shorter rounds at 15,000 a second.** Rounds of 0.5 ms in place of 1 took a save from 7.2 ms to 7.9. A log's sync takes 0.7 ms, so batches only queue there instead.
- **Letting the watermark wait for the next round's write,** to save four messages. With rounds of 0.5 ms a save took 7.9 ms either way.
- **A search without branches in the resolver's directory.** It went from 6.3% of the thread to 9.8%, probably since a predicted branch also prefetches.

## Leads

- The resolver is 40% of the front's thread. A thread for it would cost four wake-ups a round, and its lines of turns would have to move too.
- At 50,000 a second, a batch takes 6.7 ms from its decision to its third sync, where one sync takes 1.8. A log has one write under way at a time.
- The slowest 1% there spend 14 to 26 ms waiting for the load generator's own thread, and the slowest saves 28 ms in retries.
- A scheduler slice of 0.2 ms for the nodes' threads about halved their waits for a core. The machine was too noisy to show any gain in latency.
- rustls asks the kernel for 4 kB at a time.

## Review of connections that move

A reading by somebody else found no lost or reordered frame. Frames count as unhandled until the node's thread has dealt with them, so a reader that comes back cannot overtake its inbox, and one that fails waits for it to empty.
Both threads check trust and size in one function. The founding, a restore's locks and the priority are still checked on the node's thread. The simulator takes the inbox's path in about a third of its seeds, but has no real threads.
