# What a read costs a client

**As it stands:** a get or a scan is put in a queue at its call, or with its round of read versions if that is still out. One task sends them all and hands out the replies, with one timer.
Only a read that fails or is overdue gets a future of its own for hedging. In the C API a future is its own task, in one allocation.

## The problem

At 32,000 saves a second, the slowest 1% came from the job's reconnect storm. For 50 ms every sync fetches 16 notes, which is 900,000 gets a second on top of the rest.
The clients were three quarters busy without it, so they took some 400 ms to catch up. The second with the storm had a p99 of 115 ms, and others 35 to 45.

The profile was flat, and its top was the first instruction of functions that touch a new object: `malloc`, `poll`, `lock`. So the cost is cache misses, and it goes by the bytes
that an operation touches. A get took six allocations and some 2.5 kB of futures, which were polled three times by two threads. It also locked the books of three servers,
a connection, the timer wheel and a list of all tasks, from whichever thread happened to run it.

## What we did

| before | now |
|---|---|
| Each read waited for the read version, was woken, and then routed itself | It is held by the round, which passes all its reads to the queue. Its reader is woken once, by the answer |
| Each read was a future that could hedge, retry and follow a moved shard | `dispatch.rs` keeps a few words for it, and makes that future only when the first replica fails or is late |
| A timer for each read | One timer, and a look at the reads in flight when it rings. Each is hedged at the same moment as before |
| A C future had a task, a promise, an entry in a list of all tasks, and one in its attempt's waiters | It is its own task and waker. Its attempt lists it, and the process lists attempts |
| The load generator made every note again to compare it, and every read carried room for a trace | It compares while it generates, and only traced reads are boxed |

A Rust program's get now leaves at the call, as a C program's always did, and not at the first poll.

Four clients at once against one cluster, each with one thread and 130 transactions in flight, at 1 ms. They share the noise, but two cores can differ by 7%.

| | ms of CPU a save | of which in the library |
|---|---|---|
| before | 0.214 | 0.081 |
| the new library | 0.181 | 0.061 |
| and the new load generator | 0.194 | 0.064 |
| the Rust client, on one thread | 0.110 | |

That is less than the half that I had hoped for, and the load generator's changes do not show. A third is the kernel's, and over half of that is the two threads' sleeping and waking,
which stops when they are busy. The gain is larger where it matters, in the storm, which is nearly all gets.

## The storm

Sixteen nodes, 30,000 saves a second, 1 ms, data and logs in memory. With the changes above, the storm's second had a p99 of 48 ms, and no client thread was quite full.

**A fifth of the clients' time in it was the kernel zeroing pages.** The storm was the first time that their heaps had to grow, and in a virtual machine one huge page can take milliseconds.
A process that has run for a minute does not meet that, so the benchmark's clients now touch 480 MB before they begin.

**Two of nine storage servers were full, and the others two thirds busy.** A replica with no request about to leave for it cost four times as much, so a burst stayed where it was
until that replica's latency was four round trips. And at 512 reads in flight a client held back all new transactions, whichever servers they wanted.
One cluster, with the three settings in turn, and only the second with the storm measured:

| a write of its own costs; reads in flight | save p99, ms | sync p99 | saves a server CPU-second |
|---|---|---|---|
| 4 times; 512 | 24.5, 19.5, 26.6 | 17.5, 15.3, 21.0 | 3,270, 3,430, 2,930 |
| 4 times; 4,096 | 16.4, 19.8, 29.4 | 13.0, 14.6, 26.9 | 3,350, 3,560, 3,170 |
| twice; 4,096 | 15.8, 17.4, 18.8 | 12.2, 12.9, 13.5 | 3,710, 3,510, 3,280 |

We took twice, and 2,048, which is the most that has been tried under [overload](overload.md). Batch work keeps its 256.

## Not built

- **Many gets in one request.** Requests of one turn already share a write, and a frame costs both sides little beside the lookup. A save's reads come two at a time, so only the storm would gain,
  and one cold key would hold up the reply to all.
- **Every call as a message to the network thread**, as in FoundationDB. Fewer cache lines would change cores, but a read of the transaction's own write would take two wake-ups.
- **An allocator of its own for the library.** Our load generator gives its whole process mimalloc, so all these figures are with that. A program with glibc's pays more, and we have not measured how much.
