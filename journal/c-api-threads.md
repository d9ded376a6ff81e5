# Which thread does a C call's work

**As it stands:** a C call does its work on the caller's thread, and polls its future once there. Only sending wakes the network thread. A chain of callbacks
moves to that thread at a depth of 16. The naps are gone, and link-time optimisation is the `dist` profile. [client-cpu.md](client-cpu.md) has the later work on what a future costs.

## The problem

FoundationDB's API lets any thread call, and runs all I/O on one network thread. Our target is at most half of
FoundationDB's client CPU for each Quillbox save. A profile of the first version (cd08057, 4,000 saves a second)
showed where it goes: 44% in the kernel, of which only about a third is sockets and most of the rest is threads
waking each other; 13% in glibc, mostly its allocator; 15% in the load generator.

## Options

**Queue every call to the network thread**, as FoundationDB does. This was the plan while we expected the Rust
client to be single-threaded. It came out `Send` and `Sync`, with each call doing its bookkeeping at once, so
the queue was never built: it would have added a copy of every key and value, and a second set of ordering rules.

**Work on the caller's thread** (chosen). Writes, options and the bookkeeping of reads wake nobody. Each future
is polled once on the spot, which finishes reads of the transaction's own writes, read-only commits and most
`on_error` calls. Only what must wait becomes a task.

Three variations on it, at 6,000 saves a second, 4 client threads each with its own copy of the library, 16 nodes,
4-second runs in turn on one cluster. The machine was busy with other work, and it shows.

| | client CPU a save, ms | save p50, ms |
|---|---|---|
| as chosen | 0.54, 0.48 | 4.1, 4.6 |
| no first poll on the caller's thread, for reads | 0.57, 0.53 | 4.3, 3.9 |
| mimalloc | 0.54, 0.36 | 4.3, 10.1 |
| a nap of 100 µs before the network thread parks | 0.43 | 7.4 |
| a nap of 250 µs (1192b39) | 0.36 | 8.0 |
| the Rust client, which needs no second thread | 0.26 | 6.1 |

CPU falls whenever latency rises, for any reason, because more requests share a wake-up. So mimalloc's second
figure says nothing about mimalloc. Its first shows no gain, and it would hide our heap from valgrind. The nap is
a real saving, but it buys CPU with the latency on which the top rate is judged, and a program that reads one key
after another would pay for it on every read. We kept neither.

## Against FoundationDB

Same benchmark and settings, through each store's `libfdb_c.so`, one run each, at ed1acce. The machine's load
average was over 130 and FoundationDB's role counts were not tuned, so its latencies are no measure of it.

| saves a second offered | FoundationDB 7.3.79, ms a save | Ledgerline |
|---|---|---|
| 2,000 (an earlier run, at cd08057) | 1.02 | 0.82 |
| 3,000 | 0.65 | 0.55 |
| 6,000 | could not keep up; 1.16 | 0.39 |
| 12,000 | | 0.32 |

**At an equal, low rate we use about four fifths of FoundationDB's CPU, not half.** Both then pay for one
wake-up of each thread for nearly every request, and that is most of the bill. At the highest rate that each kept
up with, it was half (0.32 against 0.65). This needs repeating on a quiet machine.

Not tried: letting the caller's thread write to the socket itself, which would save one wake-up in two for a lone
request but lose the batching of many.

## A second look at the nap

By now a profile was flat: 40% our library, spread over hundreds of small functions, 30% the kernel, 23% the
load generator. Comparing variants in turn had shown only the machine's noise, so this time all four ran *at once*,
against one cluster, each with one thread and its own data. They share the noise, and two steps agreed within 5%.

| | ms a save at 1,500 a second | save p50, ms | ms a save at 5,000 a second |
|---|---|---|---|
| as before | 0.41 | 6.9 | 0.20 |
| link-time optimisation (kept, as the `dist` profile) | 0.34 | 6.8 | 0.18 |
| a nap of a sixth of the usual wait, at most 0.5 ms (kept, until the last section) | 0.33 | 7.9 | 0.18 |
| a third, at most 1 ms | 0.32 | 9.0 | 0.17 |

What was wrong with the first nap was that everybody paid for it. This one is taken only while eight futures or more
are waiting, and is a share of what futures have lately waited anyway. So a program that reads one key after another
never meets it. It does cost a millisecond of median under load. Link-time optimisation costs only build time, which is
why `--release` goes without it. [loopback.md](loopback.md) has the comparison on a quiet machine.

## What working on the caller's thread cost

A future that is ready from the start runs its callback inside `fdb_future_set_callback`. A loop written as a
chain of callbacks then recurses, which it hardly ever does on FoundationDB, where a new future is nearly always
pending. We saw this by reading, and a chain of 200,000 reads of an own write confirmed it by overflowing the stack.
At a depth of 16 the chain now moves to the network thread.

## The naps are gone, and futures are small

A rest between rounds of read versions saves the same CPU as the naps did, for less latency: see
[read-versions.md](read-versions.md). Two more changes came from a flat profile whose cost was cache misses, at 200 ns each.

- Each future was polled once on the caller's thread and then *spawned*, which woke the network thread even if the future
  only joined a round. Now the first poll has the task's real waker (8234417), and only sending wakes anybody.
- One `get` wrote 4,700 bytes of futures on the caller's thread, for the network thread to read and free. Most were copies:
  an `async fn` keeps room for its arguments twice, and `race` and `timeout` nested four deep. With `race` written by hand, and the
  part that talks to storage boxed by the thread that runs it, 750 are left (0921639).

I expected more of the second than the 2 to 6% that it gave at 667 saves a second. At that rate 45% is in the kernel, and most
of that is sleeping and waking.
