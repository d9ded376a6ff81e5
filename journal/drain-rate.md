# Throttling for a slow disk

**As it stands:** a storage server times its writes to the engine, and reports the backlog for which proxies slow commits to that rate ([`drain_rate.rs`](../crates/host/src/pacing/drain_rate.rs)).
The figures are the simulator's. It has not been measured beside a noisy neighbour on a quiet machine.

## The problem

At 7f152596, a window that was 85 to 99% full counted as a backlog of up to a second, which cuts admission to a tenth. The limiter's estimate of capacity follows what it admits, so the cut compounded.
Then a write ended, a quarter of the window was free at once, and the limiter opened. How fast the disk was never entered into it.

## The options

A hundred writers offer 1,000 commits of 2 kB a second. Then all three storage disks slow to about 290 a second, with each write's time varying by half (`sim/src/staged/incidents/slow_engines.rs`).
One seed, over the 30 s that begin 10 s later:

| | commits in the worst second | the best | the mean | slowest transaction |
|---|---|---|---|---|
| by fullness, as at 7f152596 | 32 | 621 | 273 | 2.4 s |
| by a moving average of each write's rate | 0 | 657 | 272 | 2.9 s |
| **by recent bytes over recent time, and no fast growth near that rate** | 185 | 388 | 267 | 1.1 s |

The mean is about the same in all. What changes is whether the window fills, which stops reads. Five seconds after the disks are well again, no transaction takes over 8 ms in any.

**The wrong guess** was to average rates. One write on the healthy disk is a thousand times as fast, and outweighed the slow ones for twenty seconds.
The limiter also grows by a tenth every 100 ms when it hears of no backlog, and overshot before the news came back. So within a fifth of the engine's rate, storage reports a backlog that only stops that growth. We did not try those two apart.

## What it does not cure

**A write that takes longer than half the window lasts.** With syncs of 3 s on every replica, and a window with room for 1.3 s, both rules had whole seconds without a commit.
The old one averaged 177 commits a second and the new one 166, and the slowest transactions took 9.5 and 11.8 s. Storage is then seconds behind the logs, and the rule for lag still cuts to a tenth.

**A pause of one machine's disk** needs no throttling, since a team counts as its best member. With one paused for seconds, the slowest transaction took 11 ms, against 8. Those reads were all answered from the window.
