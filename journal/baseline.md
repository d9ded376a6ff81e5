# The baseline

**As it stands:** 2dd7bac is our fixed point of comparison. The runs below compare it with builds from before [the present pipeline](commit-pipeline.md) and
[storage layout](storage-layout.md), on loopback. [loopback.md](loopback.md) has newer figures.

The tag `baseline` is 2dd7bac, the first commit that ran Quillbox from end to end. It already had recovery and shards.

Against it, 6fbd05c. Both with `dev --nodes 16` on 16 cores of an idle 32-core VM, and on the other 16:

    ledgerline bench quillbox --clients 800 --seconds 15 --warm-up 8 --threads 6

Three runs each, alternating, with every answer checked and the audit passed:

| | baseline | 6fbd05c | medians |
|---|---|---|---|
| saves a second | 23,675; 25,932; 27,404 | 35,112; 35,222; 34,520 | 1.35 times |
| saves per server CPU-second | 2,504; 2,556; 2,724 | 3,166; 3,149; 3,100 | 1.23 times |
| save p99, ms | 42.7; 43.4; 39.0 | 23.3; 22.4; 24.0 | |
| slowest save, ms | 1,453; 1,178; 1,074 | 68; 75; 89 | |
| client CPU for a save, ms | 0.145; 0.131; 0.130 | 0.124; 0.124; 0.125 | |

These are closed-loop runs, whose p99 is kinder than an open loop's. Each version ran its own benchmark, and the
baseline's let an editor conflict with its own unfinished save, which is probably behind its slowest saves. What made the
gain is in [pipeline-speed.md](pipeline-speed.md) and [storage-engine.md](storage-engine.md).

## Again, at 6c4bda1

The same layout on an otherwise idle 32-core VM, with a real disk. Each run started a cluster, and then ran
`bench quillbox --threads 7 --seconds 10` twice. Three runs each, alternating, and every audit passed:

| | baseline | 6c4bda1 | medians |
|---|---|---|---|
| `--clients 2000 --warm-up 3`: saves a second | 25,422; 28,089; 31,268 | 53,112; 50,405; 49,008 | 1.79 times |
| saves per server CPU-second | 2,179; 2,551; 2,854 | 4,297; 3,932; 3,958 | 1.55 times |
| save p99, ms | 235; 201; 164 | 58; 63; 64 | |
| slowest save, s | 12.4; 13.2; 10.4 | 0.98; 0.82; 1.26 | |
| `--rate 20000 --warm-up 5`: save p50, ms | 9.1; 9.3; 8.8 | 5.8; 6.1; 6.4 | |
| save p99, ms | 851; 219; 891 | 16.1; 14.7; 16.2 | |
| saves per server CPU-second | 2,172; 2,030; 2,206 | 2,904; 2,810; 2,687 | 1.29 times |

Again each version ran its own benchmark. The baseline's saves took 1.09 to 1.53 attempts, against 1.00 to 1.04, so some
of the gain, above all in the tail, may be the benchmark's. Ten seconds also flatter a little: ten minutes averaged 46,516
([failover.md](failover.md#on-an-idle-machine)).

## What the later work cost the main job

f74ac9f against 6ff2dfc, which has freight, vigils and the new cache. Sixteen nodes on sixteen cores, C API, real disk, `release`, steps of 9 s, in alternating order:

| | f74ac9f | 6ff2dfc |
|---|---|---|
| save p99 at 30,000 a second, ms | 10 / 19 / 322 | 20 / 34 / 21 |
| saves per server CPU-second there | 4,224 / 3,198 / 3,395 | 3,312 / 3,071 / 3,301 |
| saves a second at saturation | 67,600 / 53,700 / 60,100 | 53,600 / 52,200 / 57,700 |
| per server CPU-second there | 5,357 / 4,247 / 4,820 | 4,283 / 4,244 / 4,567 |

The older build alone varies by a quarter, but the newer did less in every pair: by 3 to 4% in two, and by a fifth in the first. So it has probably lost
a few percent, we thought.

We then profiled both, with eight nodes at 18,000 saves a second on tmpfs. They did 3,946 (f74ac9f) and 3,952 (27988b1) saves per CPU-second. No function that is new took even 1% of the servers' time,
and the leading ones had the same shares within a tenth. So the profile shows no cost to remove.
