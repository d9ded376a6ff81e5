# This release beside eca5f8b1, on one host

**As it stands:** under load a save costs the servers and clients up to a third less CPU, and takes 2 to 3 ms longer. **We wanted no workload to be slower, and several are:** in a closed loop the 90/10 mix and wide writes do about a third less, and five saturated nodes do 13% fewer saves. The cause is not traced.

38dca901 and eca5f8b1 took turns on a VM of 32 AMD EPYC threads, three runs each, in the `release` profile, each with its own load generator. Every answer was right, and every audit passed.
[The results](../docs/results.md) have the commands. Slashes part the runs.

## Quillbox in memory

The aim was a median and a CPU cost within 5% of eca5f8b1's, apart from [stretched rounds](stretched-rounds.md). Those were on, so these runs cannot tell the pipeline's share from theirs.

| nodes | saves a second | p50, ms: eca5f8b1 | now | p99: eca5f8b1 | now | servers' µs: eca5f8b1 | now | clients' µs, medians |
|---|---|---|---|---|---|---|---|---|
| 16 | 2,000 | 5.8 / 5.8 / 5.9 | 6.1 / 5.9 / 5.9 | 9 / 9 / 9 | 10 / 9 / 8 | 2,246 / 2,267 / 2,196 | 2,217 / 2,248 / 2,100 | 1,330; 1,297 |
| 16 | 15,000 | 9.1 / 9.1 / 10.1 | **11.2 / 10.8 / 10.8** | 18 / 14 / 17 | 17 / 17 / 17 | 517 / 497 / 491 | 347 / 341 / 343 | 481; 318 |
| 16 | 30,000 | 15.1 / 14.5 / 20.5 | **26.2 / 17.9 / 17.2** | 1,138 / 610 / 270 | 82 / 113 / 58 | 345 / 328 / 314 | 270 / 272 / 270 | 289; 255 |
| 5 | 2,000 | 5.8 / 5.6 / 5.7 | 6.0 / 6.1 / 5.6 | 8 / 8 / 8 | 11 / 10 / 9 | 1,616 / 1,560 / 1,604 | 1,595 / 1,603 / 1,521 | 1,270; 1,238 |
| 5 | 15,000 | 9.3 / 8.4 / 8.6 | **11.8 / 11.3 / 11.4** | 15 / 13 / 13 | 20 / 17 / 18 | 359 / 346 / 351 | 287 / 277 / 282 | 439; 310 |
| 5 | 30,000 | 479 / 82 / 82 | **518 / 566 / 408** | 1,217 / 415 / 382 | 968 / 958 / 764 | 228 / 210 / 211 | 213 / 210 / 209 | 271; 250 |

| saves a second | eca5f8b1 | now |
|---|---|---|
| five nodes, of 30,000 offered | 26,385 / 29,306 / 29,114 | **25,241 / 25,183 / 28,041** |
| five nodes, 1,500 clients | 25,850 / 25,264 / 27,299 | 22,308 / 25,046 / 25,926 |
| sixteen nodes, 1,500 clients | 32,819 / 33,348 / 32,331 | 24,649 / 31,992 / 32,311 |

## Other workloads

Steps of 2 s, in this order on one cluster. Pairs are the medians of eca5f8b1 and of this build. A ratio is bold if our median is below all three runs of eca5f8b1.

| workload | client | p50 at a fixed rate, ms: eca5f8b1 | now | p99 | servers' µs | client's µs | closed loop, a second: eca5f8b1 | now | ratio |
|---|---|---|---|---|---|---|---|---|---|
| `quillbox --size 50MB` | Rust | 757 / 805 / 53.0 | 550 / 554 / 181 | 1,158; 1,256 | 470; 360 | 312; 273 | 27,718 / 26,814 / 29,286 | 24,868 / 27,868 / 26,915 | 0.97 |
| `quillbox --size 50MB` | C | 8.2 / 39.6 / 8.4 | 8.3 / 8.7 / 8.4 | 359; 16.6 | 605; 533 | 587; 475 | 26,928 / 29,624 / 23,546 | 27,958 / 28,051 / 28,086 | 1.04 |
| `mix --style 90-10` | Rust | 4.3 / 4.2 / 3.1 | 4.4 / 4.2 / 4.2 | 25.4; 13.1 | 296; 282 | 137; 133 | 140,542 / 156,580 / 153,839 | 100,429 / 99,094 / 99,679 | **0.65** |
| `mix --style 90-10` | C | 5.7 / 4.5 / 3.3 | 4.4 / 4.5 / 4.5 | 14.7; 12.3 | 316; 286 | 206; 188 | 107,356 / 146,589 / 129,960 | 91,832 / 93,572 / 91,012 | **0.71** |
| `mix --style reads` | Rust | 3.7 / 3.8 / 3.5 | 4.2 / 3.8 / 3.9 | 9.7; 9.4 | 208; 193 | 120; 123 | 166,420 / 192,526 / 187,572 | 162,409 / 181,015 / 169,703 | 0.90 |
| `mix --style reads` | C | 4.2 / 3.8 / 2.4 | 4.5 / 4.0 / 4.1 | 8.2; 9.5 | 193; 195 | 180; 167 | 193,378 / 198,510 / 198,546 | 180,146 / 187,388 / 184,780 | **0.93** |
| `mix --style scans` | Rust | 3.6 / 3.5 / 1.9 | 3.8 / 3.7 / 3.8 | 5.3; 18.7 | 173; 166 | 106; 106 | 198,444 / 206,422 / 183,608 | 177,388 / 192,441 / 186,304 | 0.94 |
| `mix --style scans` | C | 3.8 / 3.7 / 2.0 | 4.2 / 3.9 / 4.0 | 5.2; 8.2 | 168; 173 | 148; 151 | 191,282 / 203,604 / 176,410 | 163,033 / 199,827 / 187,671 | 0.98 |
| `mix --style saves` | Rust | 9.2 / 9.1 / 5.4 | 10.6 / 10.4 / 10.1 | 25.7; 18.0 | 1,790; 1,783 | 287; 293 | 24,874 / 24,808 / 22,174 | 15,216 / 16,061 / 17,615 | **0.65** |
| `mix --style saves` | C | 10.0 / 9.9 / 7.2 | 11.1 / 11.0 / 11.1 | 16.0; 23.3 | 1,927; 1,818 | 451; 456 | 22,529 / 18,681 / 22,004 | 14,189 / 14,710 / 13,130 | **0.64** |
| `queue` | Rust | 9.4 / 9.5 / 6.5 | 10.0 / 10.0 / 10.6 | 20.7; 22.0 | 2,649; 2,559 | 276; 286 | 9,268 / 8,959 / 11,235 | 9,953 / 9,768 / 8,729 | 1.05 |
| `queue` | C | 9.6 / 10.1 / 6.5 | 10.5 / 10.2 / 10.3 | 21.7; 22.7 | 2,632; 2,572 | 503; 417 | 9,190 / 8,523 / 10,613 | 9,672 / 9,772 / 9,368 | 1.05 |
| `hot` | Rust | 9.7 / 11.8 / 6.5 | 11.9 / 11.5 / 11.8 | 21.0; 14.5 | 261; 206 | 100; 80 | 5,554 / 4,946 / 7,063 | 6,635 / 6,898 / 6,140 | 1.19 |
| `hot` | C | 10.4 / 10.1 / 6.6 | 12.9 / 12.4 / 12.7 | 12.3; 16.5 | 268; 209 | 150; 117 | 5,046 / 5,507 / 6,228 | 5,762 / 6,006 / 6,690 | 1.09 |
| `large --size 5MB` | Rust | 54.8 / 44.0 / 42.4 | 49.4 / 45.6 / 47.7 | 58.8; 58.5 | 85,693; 88,385 | 4,992; 5,866 | 17.5 / 22.5 / 23.5 | 20.0 / 22.0 / 21.0 | 0.93 |
| `large --size 5MB` | C | 44.9 / 43.1 / 46.3 | 52.2 / 47.8 / 47.5 | 53.7; 55.9 | 97,685; 85,816 | 5,758; 5,738 | 22.0 / 23.0 / 21.5 | 19.5 / 21.0 / 21.0 | **0.95** |

- **The first row's fixed rate says nothing of the client.** It began a second after the load of a fresh cluster, and both builds had a backlog.
- The third run of eca5f8b1 had far lower medians. We guess that its front had not parted, and did not record the roles.
- In the closed loop of `hot`, the hot key got 161 / 146 / 210 commits a second through Rust and 146 / 160 / 192 through C. It now gets 189 / 188 / 159 and 170 / 180 / 178.
- A bulk load of 500 MB ran at 167 / 149 / 159 MB/s, and now at 159 / 161 / 155.
- The two that lose most are level in CPU at a fixed rate. So look first at what makes a closed loop wait: stretched rounds, and the window of admission. Neither was switched off.

[The engine's own shapes of data](terabyte.md#before-and-after) were not run again.
