# Costs for CPU and bandwidth in the simulator

**As it stands:** `ledgerline-sim --seed 1 --nodes N --rate R` runs the main job on the shipped code with a fixed price for each wake-up, poll, send, receive and byte
(`crates/sim/src/performance.rs`, `world/cost.rs`). We use it to compare designs and to find the role that fills first. We do not use it to predict tails. Runs that look for bugs pay no prices. Since ea801d2.

## The problem

At 120 machines a save took 85 round trips while most servers were idle. Finding that out took 150 rented machines, and 1,000 cannot be had at all. The simulator
could run 1,000 nodes, but work took no time in it, so it could not tell a design that sends ten times the messages from one that does not.

## Options

- **Charge each poll the host's real time.** It needs no calibration, but a run could not be repeated, the simulator's engine is not the real one, and a socket costs nothing in it. Not built.
- **Have role code report its work.** Exact, but every role would carry calls that exist only for the simulator, and a new design would be free until somebody added them. Not built.
- **Price what the world can see.** Chosen. A process has one core, and its tasks run in the order in which they woke, so a busy one batches as a real event loop does.
  Each machine has a card of 10 Gbit/s each way.

## The prices

We ran 1aea678 on 16 real nodes at 1 ms and three rates, ran the same in the simulator to count events, and fitted round numbers by hand.

| wake-up | poll | send | receive | kB sent | kB received | the same, on a resolver | on storage, or a client |
|---|---|---|---|---|---|---|---|
| 12 µs | 2 µs | 10 µs | 3 µs | 0.4 µs | 1 µs | 6 µs | 12 µs |

| cores, real and simulated | 3,000 saves a second | 12,000 | 24,000 |
|---|---|---|---|
| a proxy | 0.27, 0.26 | 0.33, 0.34 | 0.41, 0.39 |
| a storage server | 0.13, 0.08 | 0.29, 0.24 | 0.44, 0.41 |
| a log | 0.28, 0.13 | 0.31, 0.17 | 0.39, 0.22 |
| sequencer with resolver | 0.21, 0.14 | 0.25, 0.18 | 0.41, 0.27 |
| all 16 | 2.9, 1.9 | 4.8, 3.8 | 6.8, 5.8 |
| save p50, ms | 15.1, 11.4 | 14.3, 12.0 | 18.0, 12.7 |

These are the runs that we fitted to, so they flatter the fit. A real log's figure includes its disk threads, which are not on its event loop. The resolver's price lies between
that of its own benchmark (4 µs) and what these runs suggest (11 µs). The real machine had other work, and its disk was shared.

**What it does not reproduce.** On 120 real machines 1aea678 had a median of 87 ms at 24,000 saves a second, and 230 ms at 100,000. Given their round trip and sync time
(`--round-trip 2500 --sync 2400`) and stalls (`--stalls 300`), the simulator says 33 and 38 ms. Those machines must have stalled far more than that, and the model knows only the noise that it is told of.

## What it found

Save p50 and p99 in ms, at 1 ms, with 325 MB of data, one seed and at most a simulated second each, which leaves out the job's reconnect storms. *Old* is the pipeline of 1aea678, and *new* is that of 44bec10, which sends bytes first, to four logs.

| machines | saves a second | old | new | sequencer's node, in cores: old, new | busiest log | all servers |
|---|---|---|---|---|---|---|
| 12 | 2,000 | 8.3, 12 | 8.3, 10 | 0.46, 0.64 | | 1.6, 1.9 |
| 12 | 20,000 | 10.7, 16 | 12.8, 19 | 0.84, 0.99 | | 4.6, 5.3 |
| 12 | 30,000 | 26, 60 | 138, 386 | 0.95, 0.94 | | 5.6, 5.4 |
| 12, two proxies | 20,000 | | 9.9, 13 | –, 0.61 | | –, 7.0 |
| 16 | 15,000 | 12.2, 16 | 9.4, 11 | 0.17, 0.62 | | 4.4, 6.7 |
| 16 | 32,000 | 12.9, 25 | 9.9, 15 | 0.25, 0.68 | | 7.1, 9.7 |
| 120 | 10,000 | 13.7, 18 | 12.6, 16 | 0.32, 0.59 | 0.20, 0.23 | 9, 11 |
| 120 | 100,000 | 15.1, 48 | 13.9, 40 | 0.31, 1.00 | 0.35, 0.70 | 34, 49 |
| 120, 2.5 ms and stalls | 24,000 | 33, 74 | 30, 69 | 0.15, 0.63 | 0.13, 0.28 | 11, 16 |
| 1,000 | 25,000 | 22.8, 52 | 23.6, 48 | 0.48, 0.85 | 0.27, 0.77 | 40, 127 |
| 1,000 | 100,000 | 26, 392 | 29, 543 | 0.45, 1.00 | 0.54, 0.93 | 77, 170 |

- **The new pipeline buys its latency with messages.** At 120 machines its sequencer sent 63,000 a second, against 14,000, and messages were three quarters of its time.
- **Logs fan out to every storage server,** mostly with nothing to say: 69,000 sends a second from each at 1,000 machines and light load, against 20,000.
- **At 12 machines one node was sequencer, resolver and proxy,** and filled at 20,000. Since 68d84c8 that size gets two proxies.
- **The p99 at high rates is that of conflicts.** With so little data, 5 to 14% of attempts are retries at 100,000 a second, and the slowest saves wait for their turn. That says more about the data's size than about the design.

A run takes one minute and 8 GB at 16 machines, four minutes and 15 GB at 120, and up to nine minutes and 19 GB at 1,000, on a busy host.

## Against the machines again

With the present pipeline, on 120 storage machines, given their round trip and sync time ([raw](earlier-results/modelled.txt)). The prices are unchanged: a resolver's work for each save fell, but so did its bytes.

| | modelled | measured |
|---|---|---|
| 100,000 saves a second: save p50, ms | 27 | 51 and 70 |
| cores for the sequencer with its resolver; a log; a proxy; a storage node | 0.89; 0.27; 0.33; 0.23 | 0.68; 0.31; 0.38; 0.27 |
| 250,000: cores for a log; a storage node | 0.25, of 32; 0.43 | 0.49, of 28; 0.51 |

It is right about CPU to a third at the lower rate, and it showed the gain from [limiting urgent rounds](batching.md#urgency-in-a-large-cluster). It halves the latency, and underprices a busy log's filtering.
**It also let one resolver carry the peak, which two could not.** Its price for a resolver is by the byte, and knows nothing of old reads or of lines.
