# Read versions: the beat under load, and the shortcut without

**As it stands:** rounds of read versions are a fixed interval apart and overlap, and there is no shortcut to a version. No interval follows a lone transaction. See [batching](batching.md) and [early-reads](early-reads.md).

All runs are through the C API, on loopback, with data on tmpfs, on a VM that other work shared, so a
single figure is good to about 10%. The variants are switches in 8234417, ce36391 and 2ca9de0, removed in eb4c298.

## The problem

At 4,000 saves a second a sync took us 4.4 ms and FoundationDB 2 to 3, and yet our client's CPU was only just half of
theirs. At light load a read version took 0.58 of FoundationDB's time, against a target of 0.5.

## Where a busy client waits

The proxy rested 1 ms between rounds, which tokio's timers made 2. A client sent its next round as soon as it had the
last answer, so its request sat at the proxy for the whole rest, closed to newcomers. A transaction waited half a
period to be sent and a whole one to be answered. The C library's naps then added up to 0.5 ms to each of four to six hops.

Now the client rests. At first the proxy rested 0.3 ms longer: the clients of one round get their answers together, so
they come back together, just before the next. A transaction waits half a period. Rests use a `timerfd`, and end on time.

Three clients at once on one cluster of ten nodes, each with 667 saves a second:

| the client's rest | nap | sync p50, ms | client ms a save |
|---|---|---|---|
| none (a52771f) | up to 0.5 ms | 4.4 to 4.5 | 0.52 to 0.56 |
| 1 ms | up to 0.5 ms | 4.4 to 4.8 | 0.54 to 0.55 |
| 1 ms | up to 0.2 ms | 2.5 | 0.59 |
| 1 ms | none | 1.9 to 2.2 | 0.66 |
| 1.5 ms | up to 0.2 ms | 3.1 | 0.57 to 0.59 |
| 1.5 ms | none | 2.5 to 2.8 | 0.56 to 0.59 |
| FoundationDB, on too few cores | | 4.2 | 0.96 to 1.00 |

I had expected short naps to be the cheap way to gather replies. They are not: a nap is a wake-up too, and one by a timer
is the dearest kind in a VM. **CPU follows the length of the cycle**, whatever makes it long, and a rest buys
the same length for less latency, since it is paid once for each transaction. So the naps went, and the rest is 2 ms.

With twelve nodes and four client threads, in turn:

| | 2,667 saves/s: sync p50 | client ms a save | 13,000 saves/s: save p50 | client ms a save |
|---|---|---|---|---|
| a52771f | 4.4 | 0.55 to 0.56 | 7.7 to 9.2 | 0.22 to 0.26 |
| rests of 2 and 2.3 ms | 2.6 to 2.9 | 0.53 to 0.54 | 6.1 to 6.8 | 0.24 to 0.25 |
| and replicas that share a write | 2.5 to 3.2 | 0.48 to 0.52 | 6.0 | 0.23 |
| the same, with a nap of 0.15 or 0.35 ms from 32 futures up | | | 6.9 | 0.22 to 0.23 |
| the proxy rests only 0.5 ms, out of step with its clients | 2.2 | 0.53 | 5.6 to 6.2 | 0.25 to 0.26 |

The last row has the best median, but its pipeline nodes used 1.5 cores at the low rate, against 1.1, so I kept the long rest.

**That was wrong.** A run beside FoundationDB, with six threads, showed our sync at 3.7 ms against its 1.5 at only 1,000 saves a second.
Clients that were too light to rest still sat out the proxy's rest, as before; and thousands of light clients are what Quillbox has.
Busy clients also seemed to miss their round often. So the proxy now rests 0.5 ms (f34feea). With link-time optimisation, and six threads:

| sync p50 in ms, and client ms a save | 1,000 saves/s | 4,000 | 16,000 | pipeline's cores at 4,000 |
|---|---|---|---|---|
| the proxy rests 2.3 ms | 3.7 to 4.1, 0.78 to 0.97 | 3.1 to 4.7, 0.34 to 0.51 | 3.5, 0.24 | 0.9 to 1.3 |
| **0.5 ms (kept)** | 0.8, 1.00 | 2.2 to 2.3, 0.48 | 3.4, 0.25 | 1.6 to 1.7 |
| FoundationDB, on a real disk | 1.5, 1.99 | 1.8 to 2.2, 1.14 to 1.19 | | 4.1 to 4.4 |

**Who must not be made to rest.** A few callers who each wait for their answer come as often as rounds do, and the old
rule, three transactions in a round, slowed them to a round every 2 ms. Their rate does not tell them from a crowd. But
they all come early in a rest, and a crowd keeps coming to its end, so `Pacer` goes by when the last one joined.

## Where a lone client waits

A trace of system calls at 500 transactions a second showed that every hop to a sleeping thread costs the sender 11 µs
for the interrupt, then about 18 µs until the thread runs, then 20 to 90 µs of cold caches if it has slept for
milliseconds. A read version had six such hops, and the proxy sent to its three logs one after another.

| seven nodes, two runs each | read version p50, ms | get | client cores |
|---|---|---|---|
| a52771f | 0.42 to 0.43 | 0.22 | 0.13 |
| the client asks the logs itself | 0.31 to 0.34 | 0.22 to 0.23 | 0.16 to 0.17 |
| and polls for up to 0.25 ms for each answer | 0.29 to 0.31 | 0.20 | 0.22 to 0.23 |
| or polls for 0.06 ms for the next call | 0.32 to 0.35 | 0.19 to 0.21 | 0.18 to 0.21 |
| or both | 0.29 to 0.31 | 0.15 to 0.16 | 0.24 to 0.25 |
| FoundationDB | 0.80 to 0.86 | 0.33 to 0.34 | 0.21 to 0.22 |

**The shortcut.** The watermark and the logs' word need only date from after the transaction asked; nothing says that the
proxy must collect both. So a lone transaction asks the proxy and three logs at once. The request names the generation whose
logs are being asked, and a proxy of any other confirms as usual. The logs could not afford this for a thousand clients,
so each answer says whether the proxy is *quiet*, under 1,000 transactions a second. Any failure falls back to the ordinary way.

**Polling** helps a read that follows another step, and does little for a read version. So only chains get it: the network
thread polls for 0.1 ms after an answer, and for 0.25 ms more if a call other than a commit comes, for at most a sixth of its time.
The first version also yielded the core while it polled, to be polite. With idle-priority work on the machine, that
gave the core away for a whole time slice, and a read version took 1.4 to 1.9 ms. Polling in the proxy was tried only
together with that, and with the shortcut it has nothing left to wait for.

At 81ee830, with ten nodes on a real disk, in turn on the same eight cores:

| p50, ms | read version | get | commit | client cores |
|---|---|---|---|---|
| a52771f | 0.43 to 0.45 | 0.22 to 0.23 | 1.24 to 1.26 | 0.13 to 0.14 |
| now | 0.28 to 0.33 | 0.16 to 0.18 | 1.04 to 1.17 | 0.16 to 0.19 |
| FoundationDB | 0.70 to 0.75 | 0.28 to 0.32 | 2.46 to 2.62 | 0.17 to 0.20 |

**A get is at 0.57 of FoundationDB's, not half.** Of its 170 µs, about 100 are two sends and the wake-ups of the storage server and
the program's thread, and no other part is over 25. Not tried: polling in storage, which cannot know that a read is coming, and sending
from the caller's thread, which would help a read version but not a get that finds the network thread awake.
