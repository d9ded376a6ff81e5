# The baseline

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
