# A resident index in front of RocksDB

**As it stands:** replaced by [the native engine](native-engine.md), and kept as [a patch](patches/rocksdb-engine.patch). Ranges of the index were kept in memory as prefix-compressed leaves, with RocksDB as their durable copy.
The collector copies values without the writer's lock. Where the index fits, a get costs a fifteenth of what it did. **In `real-conditions` it does not fit, and a save is no cheaper than at 7f152596.**

## The problem

At 7f152596, RocksDB took 167 of a save's 733 µs. Writes and the collector shared one lock and gave the disk their requests in series, and the collector rested as long as it worked.
A prototype with the whole index in memory and no RocksDB saved 229 µs, but its nodes grew to 430 MiB of a budget of 256.

## The design

- **A leaf** has every row of its range in one immutable block of up to 3 kB, so it answers for absent keys too. A write splices a copy and swaps it in. The lock covers only finding and swapping.
- **A load** is kept only if no write has come between its start and its end. One counter decides that. A mark on each gap that is being loaded was the first plan, and would be more code for few more loads.
- **Loads are rationed** once memory is full, so that an index far beyond memory is mostly read from RocksDB directly.
- **Writes use the leaves** to drop deletes of absent keys, and to turn small clears into deletes.
- **The collector** plans a step under the lock, copies without it, and then leaves out the keys that were written meanwhile. Writes append and flush without it too. It sweeps leaves where they are, and RocksDB in the gaps.
- **The cache borrows** half of the memory of the roles that its node does not host. That makes 55 MB in a node of 256 MiB, whose whole index needs about 105.

These were built in one change, and their gains were not measured apart.

## The main job

`real-conditions` at full size, 7f152596 and 34a5f3aa in turn on a quiet machine, with steps of 15 s after 12 s of warm-up, and no final audit. The second and third runs restart the first one's cluster, so they begin cold and with garbage.
34a5f3aa also reads values by io_uring, has no cache of pages, and throttles differently. It still borrowed whole shares. Each cell is old; new.

| offered | run | saves a second | for each CPU-second | save p50, ms | save p99, ms |
|---|---|---|---|---|---|
| 12,000 | 1 | 11,946; 11,979 | 1,075; 1,038 | 12.2; 12.8 | 21; 22 |
| | 2 | 12,009; 12,036 | 982; 969 | 15.1; 18.9 | 26; 38 |
| | 3 | 11,973; 11,899 | 981; 991 | 15.3; 20.5 | 38; 137 |
| 20,000 | 1 | 20,002; 18,723 | 1,422; 1,241 | 20; 117 | 81; 1,065 |
| | 2 | 15,492; 18,327 | 1,237; 1,204 | 2,523; 1,579 | 3,854; 2,775 |
| | 3 | 14,257; 13,825 | 1,257; 1,147 | 3,283; 995 | 4,682; 5,390 |

So the cost was level at 12,000 and 3 to 15% higher at 20,000, and latency was mostly worse. The largest node peaked at 227, 229 and 230 MiB before, and at **264**, 253 and 245 after.
The last row below is what came of that. It was not run at full size.

Three storage nodes with 2 GB each, offered 6,000 saves a second on a busy machine. Figures are shares of the servers' CPU, by thread, from one run each.

| | leaves, MB | readers | atomic adds | writer | collector | compaction | peak, MiB |
|---|---|---|---|---|---|---|---|
| whole shares borrowed, and an eighth for values | 64 | 1% | 5% | 12% | 7% | 7% | 235 |
| half borrowed, half for values, and no loads for atomic adds (eb9b6694, overloaded) | 28 | **24%** | 5% | 10% | 12% | 12% | 241; 253 in another |
| the same with an eighth for values, as it stands (bf0cacbb; a profile of two seconds) | 48 | under 1% | 6% | 10% | 9% | none ran | 236 |

Half for values was meant to undo a rise in storage's reads from the disk, from 34 to 61 MB/s, and failed. Reads hardly miss with 64 MB of leaves, probably because clients ask each replica for only its part of the keys.

## Other shapes

`cargo bench --workspace --bench shapes`, in µs of CPU for a row, 7f152596; 228df744. Both ran at once on a busy machine, where the old engine's own figures varied by a quarter between runs.
Both engines have 32 MiB. The new one has as much again for its cache, which the old one's server spent on pages. Those pages are not in this benchmark, so it overstates what a server gains on hits.

| | small-rows | few-rows | large-values | long-keys | long-prefixes |
|---|---|---|---|---|---|
| load in key order | 1.19; 1.24 | 0.618; 0.753 | 75.2; 83.5 | 8.84; 9.78 | 5.31; 5.58 |
| overwrite at random | 2.16; 2.25 | 1.34; 1.67 | 222; 164 | 12.4; 13.7 | 8.6; 9.23 |
| get at random | 32.8; 34.7 | 19.1; 1.25 | 75; 34.2 | 31.1; 36.3 | 37.1; 1.57 |
| get by Zipf's law | 28.8; 23.3 | 8.9; 0.83 | 73.4; 13.5 | 23; 25 | 21.2; 1.64 |
| scan ten rows | 4.69; 5.23 | 4.31; 0.133 | 51.9; 40.5 | 11.1; 11.9 | 6.82; 0.366 |
| scan all | 0.248; 0.233 | 0.298; 0.025 | 45.4; 32.5 | 4.08; 3.33 | 1.08; 0.147 |
| scan all in reverse | 0.373; 0.34 | 0.484; 0.052 | 42.7; 29.6 | 3.54; 4.12 | 1.48; 0.163 |
| get after a restart | 23.7; 30.1 | 24.4; 2.46 | 67.8; 27.9 | 29; 37.1 | 32.3; 13.7 |

| | |
|---|---|
| queue: push, pop and peek | 8.21; 2.04 |
| queue: the same after a restart | 8.68; 2.34 |
| clears: clear 8 rows at a time | 2.23; 2.17 |
| clears: scan across 8 | 20.6; 16.7 |
| clears: clear 98 rows at a time | 1.6; 1.89 |
| clears: scan across 98 | 18.4; 22.1 |
| clears: clear 9,998 rows at a time | 0.031; 0.066 |
| clears: scan across 9,998 | 35.3; 30.8 |

Writes pay for a second structure, by up to a quarter. A large clear visits each resident leaf. Even reads far beyond memory (small-rows, long-keys) still cost 6 to 17% more, and 28% more while memory fills after a restart.
At first a random get of small rows cost 21% more: a miss searched the tree twice, one search in 64 could load a leaf, and the block cache had been cut from a third to a quarter.

## Wrong guesses, and what is left

- **That half of the index would give half of the prototype's gain.** The prototype had no memtable, flushes or compactions. Here they all remain, and the writer keeps two structures.
- **That idle shares were free.** They were also the slack that kept an overloaded node within its budget.
- Live bytes are still estimated from samples. Exact counts need the whole index in memory.
- Compactions and flushes are tuned as before. Ingesting tables was [rejected](storage-engine.md) because they arrive cold, which no longer matters, so it is worth another try.
- The collector was not measured beside a noisy neighbour.
