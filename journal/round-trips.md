# The length of one round trip

**As it stands:** all that this entry added is gone: busy polling, alerts, rushed and early turns, and the near proxy. They saved tens of
microseconds on loopback, and nothing on the main job across a network. See [batching](batching.md).

Two targets were missed for the same reason. At light load, a read version, a get and a commit took 0.54, 0.62 and 0.57 of
FoundationDB's time, against 0.5. And a hot range got 551 to 790 commits a second, against 750.

All runs are on loopback and a real disk, unless they say otherwise, on a VM that other work shared. The same binary gave from
380 to 830 hot commits a second within an hour, so only neighbouring runs compare.

## Where the microseconds go

We put a timestamp on every frame, write and disk job, in all processes, and took medians over a thousand rounds. One hot round
on the index page, through the C API, with five nodes on eight cores and eight client threads on eight more:

| µs from the holder's batch being formed | before | with vigils |
|---|---|---|
| checked | 193 | 81 |
| at the last log | 312 | 118 |
| synced there | 743 | 506 |
| the proxy knows | 818 | 525 |
| a log passes it on | 914 | 554 |
| storage answers the parked read | 996 | 621 |
| the client has the answer | 1,082 | 664 |
| the program calls commit | 1,149 | 741 |
| that is at the proxy | 1,249 | 768 |
| the next batch | 1,309 | 786 |

The disk's write and flush are 260 µs for the first log, and 130 more for the last, which on a shared disk waits for the first one's flush.
Most of the rest is ten wake-ups. A bare one, of a thread on an idle core, takes 27 to 31 µs here, of which the waker spends 10. In a node
it is 45 to 50, and the work that follows is slower too. The C API adds two, to the program's thread and back, and that was its whole deficit.

A lone get was the same story: of 161 µs, about 45 went to waking the storage server and 56 to waking the program.

## The sync stays in the round

We looked again for a way to let the next holder start before the last one's write is durable, and found none that keeps P2, which
covers attempts that later fail too. The next holder's program must *see* that write to compute its own.

- **Showing it once all three logs have it in memory** is safe against any two crashes, since a seal covers batches that are still being
  written. But a power cut takes it back, and a program has then seen a state that never was.
- **Showing it once one or two logs have synced** would save the 130 µs. It fails when a power cut leaves those logs with old disks, which we promise to survive.
- **Fetching it early and holding it in the client** until it is committed is safe, and takes two hops off the round, but not the sync. With
  vigils those hops are about 100 µs. It would need a second path for data, beside the one rule of storage, so we did not build it.

## Vigils

An event loop that knows a message is due polls instead of sleeping (`runtime/src/real/vigil.rs`), and an *alert*, a frame without a
reply, asks a peer to do so. A turn is *rushed* if it comes early and 32 others wait behind it. The proxy then alerts the logs, and the holder its storage
server. Neither chance conflicts nor a slow, overloaded cluster meet both conditions.

The first version (9bfc185) gave 1,060 a second against 706, on sixteen cores. **On four it gave 218 and 336, against 552 and 536**: the pollers
kept the cores from the threads that they were waiting for. So a vigil now yields its core at every empty turn. An
[earlier try at that](read-versions.md#where-a-lone-client-waits) had lost whole time slices to background work, so a long absence pauses vigils.

Separate runs were too noisy to choose by. For these, all processes changed their variant by the clock, every 0.4 s of one 10 s run:

| hot commits a second: page, C API | 8 + 8 cores, 8 client threads | 8 cores for all, 2 threads | 8 for all, 8 threads | 4 for all |
|---|---|---|---|---|
| no vigils | 664 | 737 | 596 | 720 |
| vigils that never yield | 866 | 861 | 529 | 351 |
| that yield, and pause after an absence of 0.1 ms (a735221) | 946 | 1,053 | 693 | 723 |
| **of 1 ms (kept)** | **960** | **1,135** | **753** | **985** |
| that never pause | 945 | 1,031 | 757 | 955 |

I had expected politeness to cost a little where cores are plenty. It gains even there, presumably because the kernel often wakes a thread on a poller's core.

The price is processor time while such a line lasts: about two cores more on the servers, and up to one on the clients. It is left out of the load
that a node reports, so it neither throttles the cluster nor changes its shape.

**A loser.** A node's main future runs outside tokio's task queue, so each call between two roles of one node costs a look at the sockets. Making it
a task gave 726 and 778 against 694 and 706 without vigils, and 968 against 1,060 with them. That is noise, so it was not committed.

At 6e11f37, without link-time optimisation, five nodes on eight cores and eight client threads on eight more, three fresh clusters, 3 s a run:

| | hot commits a second (target 750) | attempts (2.5) | p99 over p50 (3) |
|---|---|---|---|
| counter, Rust | 1,356 / 1,107 / 1,185 | 2.00 | at most 1.13 |
| page, Rust | 1,186 / 1,135 / 1,220 | 2.00 | 1.24 |
| counter, C API | 1,061 / 1,230 / 1,205 | 2.00 | 1.16 |
| page, C API | 1,079 / 1,196 / 1,073 | 2.00 | 1.19 |

In open loop, on the same cores, with 50,000 bystanders and 1,550 hot transactions offered a second, the bystanders kept all their throughput. Against the calm run
just before, their p99 was 1.09, **1.57** and 0.74 times beside the counter, and 0.81, 0.84 and 0.71 beside the page (target 1.25; runs of 3 s).

A round still holds a whole sync, so a disk that takes over about 1 ms for one cannot reach 750. In the day's worst minutes, with the machine
and its disk crowded, every variant gave 380 to 750.

## The near proxy

From 16 nodes up, proxies have nodes of their own, which costs a read version one round trip and a commit three. We weighed:

- **One proxy until load calls for two.** That is a recovery just when the cluster gets busy.
- **The first of the two on the sequencer's node.** Under load that node was the bottleneck, which is why they were parted.
- **A third, on the sequencer's node, for quiet times only** (a38945d, kept). The record does not change, nor does anything under load. The shortcut
  already knew when a proxy is quiet. Commit bytes now count too, or a bulk load would have gone there.

## Alerting storage

Storage could not poll for a get, because it cannot know that one is coming. But the client knows a round trip ahead, when it asks for the read
version, and it now sends an alert then. Usually the read is already waiting for that version, and its shard is known.

`bench latency` is not so: it asks for the version first, to time the get alone. Then the client guesses, if the last two transactions began with one
shard. The benchmark's 10,000 keys are often one shard, and **then the guess is always right**. A program that asks for its version first, and reads all over a
large cluster, gets no alerts, and its gets stay at about 0.6 of FoundationDB's time.

One stall of 20 ms used to close the shortcut for 3 s, which spoiled whole runs. It now closes for 0.2 s, doubling with each failure in a row.

Not built: waiting for the answer inside `fdb_future_set_callback`, which would save the other wake-up. It would block an event loop, make parallel
reads serial, and pay only on loopback.

## Light load beside FoundationDB

Sixteen processes each, C API, link-time optimisation, p50 in ms of read version, get and commit:

| | Ledgerline | FoundationDB | ratios |
|---|---|---|---|
| a6daf9a, servers on eight cores | 0.240, 0.131, 0.89 | 0.693, 0.275, 2.37 | 0.35, 0.48, 0.37 |
| the same, as the machine grew busy | 0.330, 0.187, 1.22 | 0.735, 0.288, 2.44 | 0.45, **0.65**, 0.50 |
| and crowded | 0.584, 0.243, 2.68 | 4.65, 0.453, 15.0 | 0.13, **0.54**, 0.18 |
| 6e11f37, servers on sixteen cores | 0.288, 0.159, 1.01 | 0.695, 0.303, 2.42 | 0.41, **0.52**, 0.42 |
| | 0.309, 0.172, 1.11 | 0.698, 0.297, 2.33 | 0.44, **0.58**, 0.48 |
| | 0.263, 0.147, 0.94 | 0.711, 0.322, 2.25 | 0.37, 0.46, 0.42 |

Beside the first row, the day's starting commit gave 0.349, 0.177 and 1.15, without link-time optimisation. Our servers use 0.64 to 0.70 cores here, up from about 0.5,
against FoundationDB's 0.9 to 1.0. The client uses 0.18, as theirs does.

**The get is at the target's edge, and on the wrong side more often than not.** Before the alerts it was 50 µs to wake the program, 45 to wake storage, 35 in two
sends, and 30 of code on cold caches. Only the second can be saved without blocking the program. We later counted, in a trace of system calls and task switches at 296e59a, on a busy machine.
Only 68 of 233 read versions came with an alert, because that time the keys had been split over several shards. So we were wrong that the benchmark always has one.
A get without an alert went: 50 to 70 µs until storage ran, 25 to 35 until it had read its socket, 25 until it answered, 20 until the client had that, and 15 to 65 until the program ran.

To alert enough servers to cover every shard would take four vigils for each transaction on sixteen nodes, and forty on Quillbox's cluster. It would help only programs that ask for a version
before they name a key, so we did not build it. **That is the limit:** two wake-ups, which FoundationDB pays too, are most of our time and a third of theirs.

## Atomic add

The old method alternated half seconds with and without adds, and counted all commits. That could flatter in two ways. An add reads nothing, so it is cheaper
than the transaction that it replaces; and storage pays for a write for five seconds, so both kinds of spell shared that cost. `scenarios add` now counts
only the bystanders, in spells that first run for five seconds, and gives a standard error. Adds that cost as much as any transaction would leave them 97%.

At f42812f, five nodes and the clients on eight cores of a crowded machine, data on tmpfs, 500 clients, spells of 4 s. Three runs of four pairs gave
90.8%, 88.6% and 98.5%. The twelve pairs, from 77% to 108%, make **92.6% with a standard error of 2.4**, or 95.5% with the adds counted. **So the
target of 95% is not shown to be met.**

We found no cost to remove. No function's share of the servers' profile moved by more than 0.6%. At a fixed 100,000 bystanders a second, they got 45,500
for each server CPU-second beside the adds and 44,700 without (three runs each). Our guess, untested: having nothing to read, the adds reach the proxy ahead of the
transactions that began with them, and start the wait between batches that those then sit out.

## What Quillbox feels

Sixteen nodes on sixteen cores, C API, four client threads, 150 MB on tmpfs, steps of 4 s. Without all this (934c718, less a38945d) and with it, in the order without, with, with, without:

| | without | with |
|---|---|---|
| save p50 at 300 a second, ms | 1.74, 1.53 | 1.43, 1.21 |
| server cores there | 1.99, 1.61 | 2.03, 1.67 |
| client ms a save at 4,000 | 0.45, 0.43 | 0.44, 0.42 |
| saves per server CPU-second at 20,000 | 3,144, 3,119 | 3,298, 3,451 |
| save p99 there, ms | 20, 24 | 20, 15 |
| saves a second at saturation | 37,100, 49,100 | 48,800, 50,100 |
| per server CPU-second there | 3,617, 4,567 | 4,536, 4,517 |

## At 99d2e1e

On an idle 32-core VM (AMD EPYC) with a real disk, the `release` build, servers on 16 cores and clients on the other 16. Five nodes, the Rust client, and one run of each.

| `hot --length 3s` | counter | page |
|---|---|---|
| hot commits a second, with 500 clients (target 750) | 1,074 | 843 |
| attempts (2.5); p99 over p50 (3) | 2.00; 1.13 | 2.00; 1.14 |
| in open loop, of 1,546 offered | 868 | 716 |
| the 50,000 bystanders' throughput (95%); their p99 (1.25 times) | 99%; 0.94 | 100%; 0.84 |

The page is well below the 1,135 to 1,220 above, which were on another machine.

`add --length 4s` gave pairs of 93.1, 94.6, 99.0 and 101.3%, at about 120,000 bystanders a second. That is **97.0% with a standard error of 1.9**, or 100% with the adds counted.
It is over the target of 95%, but by only one standard error, and the twelve earlier pairs were under it.

At cb17b8f, with a queue benchmark beside it, four more pairs gave 91.4, 92.5, 86.1 and 99.8%: **92.4% with a standard error of 2.8**, or 95.3% with the adds counted. All twenty pairs together
make 93.4%, and about 96% with the adds. So the adds cost under 5% of all throughput, but take more than that from the others.
