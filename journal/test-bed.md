# A real network's round trip, on one machine

**As it stands:** a local cluster gets its round trip from TCP forwarders in processes of their own, one in front of every few nodes (`crates/cli/src/local/forwarder`).
Packet loss is real: a socket filter has the kernel drop packets on their way into the forwarder. A cluster is started only through its program's
command line, and clients use its C library, so any two builds can be measured on the same bed. Since d4723a4 and 981aa59.

## The problem

We had tuned on loopback, where a message is free. With a round trip of 1 ms the rate within p99 fell to a third, and none of our tools could show that.

## The delay

| option | why not |
|---|---|
| `netem` | It needs root, and the kernels that we work on lack it |
| a delay inside the node's sockets | Its timers would count as the server's CPU, and it cannot be given to an old build |
| a packet-level switch in user space | It needs root, and handles each packet where a forwarder handles each write |
| **a TCP forwarder** | chosen; we built none of the others |

Each byte is held for half the round trip, in either direction. A new connection waits for the handshake that it did not really make. The timer is a `timerfd`, since a poll's
own timeout is in whole milliseconds.

The detour takes time too: two more wake-ups and a send for each leg. Asked for 1,000 µs, a ping-pong of 100 bytes measured, on a machine with twice as much work as cores:

| taken off each leg | p1 | p50 | p90 |
|---|---|---|---|
| a fixed 35 µs | 1,049 | 1,205 | 1,314 |
| **15 µs, and twice the median lateness of its own timer** | 941 | 1,088 | 1,152 |

Those include the two ends' own wake-ups, which a real network has as well. One forwarder carried 1.5 GB/s on one connection. At 24,000 saves a second, four of them took 0.7 of a core each.
They are separate processes, and not threads, because 2,000 clients of 16 nodes need 64,000 descriptors.

Under load they look busier than they are, since they poll while anything is about to be due: 0.8 of a core at 15,000 saves a second, and the same at 30,000. With the cluster at 20,000,
the ping-pong through one of them had a p10, p50 and p90 of 1.05, 1.14 and 1.34 ms. We looked for savings and made none: 72% of their time is the kernel's sending, receiving and waking.

**How it differs from a network.** TCP itself sees a round trip of microseconds, so windows open sooner and a fast retransmission is a millisecond too fast.
A dead node's port accepts and then closes, where a real one refuses. There is no jitter but the machine's own, and bandwidth has no limit unless `failover --link` sets one.

## Loss

Our first plan was to imitate TCP: hold a stream back for 200 ms now and then. That would have been blind to the two things that a cure might use, a socket's own
retransmission timeout and its count of retransmissions. A classic BPF filter that draws a random number needs no privileges, and makes the sender's real TCP do the work.
A forwarder finds the connections that a lossy node has dialled in `/proc`, so a new one is spared for up to 50 ms. What is dropped is a whole loopback segment, of up to 64 KB.

## Where a save's time goes

The servers' stage timers explained only part of a save. So the load generator now traces one transaction in ten, by wrapping the store (`crates/workloads/src/trace.rs`).
That works with any library, and in the simulator. The code of 1aea678, at 1 ms, with 50 MB of data, in ms:

| saves a second | | total | queueing | retries | read version | reads | commit |
|---|---|---|---|---|---|---|---|
| 3,000 | median | 15.3 | 0.1 | 0 | 5.0 | 1.4 | 8.7 |
| | slowest 1% | 34.4 | 0.1 | 6.0 | 9.3 | 2.0 | 17.1 |
| 12,000 | median | 14.4 | 0.1 | 0 | 4.8 | 1.5 | 7.9 |
| | slowest 1% | 41.7 | 0.7 | 16.6 | 8.7 | 2.3 | 13.3 |

A read version, which needs two round trips, took five. And once more than 1% of saves conflict, the p99 is that of a save that ran twice.

Queueing in the slowest 1% is mostly the job's reconnect storm, 50 ms in every 10 s, which saturates the few client processes. At 30,000 saves a second, the second with the storm had a p99 of 115 ms and
most others 35 to 45. So a step should last a multiple of 10 s. The clients' profile is flat: 45% in the library, 22% in the kernel, and 28% in making and checking notes.

## p99 is back

The time until p99 is back runs to the end of the last bad quarter second. For a while it ran only to the first four good ones: see [failover.md](failover.md).

The six cases that that entry ran at 99d2e1e, again with the code of 1aea678 and the restored definition: on loopback, at 23,800 saves a second, once each, on a shared machine. The calm p99 was 21 ms, so the limit was 42.

| | a log | the sequencer, or for a freeze the controller | a proxy, with a log if killed |
|---|---|---|---|
| killed: gap; slowest save; p99 back | 33 ms; 117 ms; 0.25 s | 29 ms; 148 ms; 0.5 s | 33 ms; 88 ms; 0.25 s |
| frozen for 3 s | 408 ms; 905 ms; 1.0 s | 535 ms; 1,127 ms; 1.25 s | 517 ms; 1,275 ms; 1.5 s |

A log that lost 3% of its packets for 3 s, at 1 ms and 3,000 saves a second, had a bad p99 as late as 6.75 s, on a machine that was far too busy to say why.
