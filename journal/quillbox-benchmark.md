# One Quillbox, for the simulator, the benchmark and FoundationDB

**As it stands:** Quillbox is written once, over a small trait, and runs on the Rust client, on any C library and in the simulator. One shared model checks every answer.
Latency runs from the intended start, and an editor has one save under way at a time. [test-bed.md](test-bed.md) says where it is run.

All figures here come from a 32-core machine with a load average of 30 to 60 from other work. They
show that things function, and roughly where time goes. They are not results.

## The problem

All speed work is judged on one job, side by side with FoundationDB, and a fast wrong answer is worth
nothing. So the job must be the same on both stores, must check everything, and must cost little,
because its CPU counts as the client's.

## One job on two stores

The options were a second implementation of the job for FoundationDB; everything through the C API; or
a small trait under the layers. Two implementations drift apart, and the simulator cannot run a C
library's threads, so we built only the trait: twelve methods, implemented by the Rust client, by any
library loaded with `dlopen`, and by a store in memory (349071c, 2dd7bac).

A C library has one network thread, which would cap FoundationDB's rate at the client. Each benchmark
thread therefore loads its own copy of the file. Twelve copies of FoundationDB 7.3.79's ran in one process.

## Checking every answer cheaply

- *Giving each thread its own users* needs no locks, but then no client ever reads another's commit,
  which is the read that strict serializability is about. Not built.
- *Recording a history, and checking it afterwards* takes memory in proportion to the run. Not built.
- *One shared model, with a lock for each folder.* Content is a function of place, revision and attempt,
  so the model keeps 40 bytes a note, and regenerates a note to compare it. With commit and read versions
  it knows exactly which revision a read must see. Chosen.

In `perf` at 3,000 saves a second (2dd7bac), symbols of the generator and its checks took 8% of the
benchmark's CPU, and the layers 2.5%, not counting their share of allocation and copying. The kernel took 37%.

The checks are themselves tested on the store in memory, which loses acknowledged commits, applies
refused ones, ignores conflicts and hands out stale read versions, and by damaging each row in turn.
That found two things wrong:

- The small-value workloads excused any value of a key while a write of it was in flight. With ten keys,
  lost commits went unnoticed in 150 runs of 150. Now only the value of that very writer is excused (a0bda52).
- Two planted bugs were not bugs as planted. The stale read version went to a transaction that had begun
  before the commit, which is legal. And when *every* commit was refused, all clients ended up
  retrying blind writes, and nobody was left to read one.

In the other direction, FoundationDB passes every workload, which is our evidence that they do not cry wolf.

## The details that the job's description leaves open

| | aim | measured |
|---|---|---|
| mutations a save | about 13 | 12.9 |
| bytes a save | about 3 KB | 2,870 |
| syncs that find nothing | about half | 47-57%; fewer under overload |

The first guess, that 30% of revisions change the title and 45% a tag, gave 12.0 mutations. It is now 45% and 65%.

**A wrong guess: editors who take turns.** To have one note saved ten times in a row, editors at first took
turns in a ring, whether or not their last save had ended. Offered 30,000 saves a second on 50 MB, the
ring came round many times while one save was in flight, and editors conflicted with themselves. That
looked like the store collapsing. An editor now leaves the ring until its save ends, as a device would.

| | attempts a save | saves a second in the burst |
|---|---|---|
| turns regardless (2dd7bac) | 6.95 | 1,300-2,700 |
| one save at a time (77a8188) | 1.73 | 3,700-5,100 |

One run each, and the servers were confined to six cores in the first only, so trust the attempts more than the rates.

## Pacing

Latency runs from the intended start, so a late timer is charged to the store, and tokio's timers end on
whole milliseconds. The benchmark paces with a `timerfd`. We tried to measure the difference (97b64ca, sync
p50 at 1,000 saves a second, three alternating runs): 4.6, 5.3 and 3.4 ms with it, and 5.1, 3.5 and 3.5 ms
without. The machine's noise drowned it. It stays on the argument alone: in a quieter moment that p50
was 0.8 ms, less than one tick.

## First figures

Closed loop, 200 clients, 325 MB, 8 s, servers on six shared cores, at 2dd7bac. FoundationDB had eleven
processes and was not tuned, and the two used different clients, so this is no ratio to quote.

| | saves a second | per server CPU-second | client ms a save |
|---|---|---|---|
| Ledgerline, five nodes, Rust client | 4,295 | 1,323 | 0.14 |
| FoundationDB 7.3.79, C API | 2,440 | 724 | 0.45 |

## A test that had been made easier

The `mix` workload was meant to notice a commit that is refused but takes effect. It did so only some of
the time, because the retry overwrote the evidence, and its test had been cut down from 300 keys to 100
and 10, where it passed. The outside review measured 7 misses in 60 at the original size. The fault was the
workload's: a retry now reads one of its keys first. The test has its 300 keys again, and the unbroken
run of bad commits too, and passed 100 times in 100.
