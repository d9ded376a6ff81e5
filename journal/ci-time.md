# What CI's time goes to

**As it stands:** `scripts/run-tests` starts every job of `.ci/run` as soon as it can. A test binary that sees the real clock gets cores of its own, up to five eighths of the machine,
and the builds, lints and simulated tests share the rest. Each run ends with a table of every job's start, length and CPU time. The aim is 20 minutes on 32 idle cores, from a fresh clone, and [well under 90 on eight](#on-eight-cores). [The status](status.md#what-the-code-has-passed) has the times.

## The problem

At eca5f8b1 a run took 42 to 49 minutes. Lints, the install of `cargo-deny` and two builds came before any test. The stories were one crate, which took 1,055 s of CPU to compile, and their longest had
5,000 seeds on six threads. Tests that assert a time shared all cores with the simulator, and their lock kept out only their own binary. The mutant built from nothing, ran out of its 210 s, and was skipped.

The figures below were taken beside other work, at load averages of 20 to 220 on 32 cores. So they are counts of CPU time, or upper bounds.

## The limit

| work | seconds of a core |
|---|---|
| Building: RocksDB, the tests, the programs, two other releases, lints | about 11,000, by estimate |
| The stories | about 11,000. The 12,000 seeds of `client_routes` have half, at 0.46 s each |
| Random seeds | about 4,500, by estimate |
| The mutant | 1,000 if an early seed catches it, and 15,000 more if nothing does |
| Cores that are owned, busy or not | about 9,000 |

That is 19 minutes of 32 cores, so no order of the jobs does much better. A mutant that only a late seed catches adds up to eight minutes.

## Each change

| change | what it gains by itself |
|---|---|
| The stories are ten binaries in `crates/stories`, at `opt-level = 1`, and a run's setting is not generic over its story | One subject compiles in 24 to 68 s, and all ten at once in 68 s |
| The seeds of all stories in a binary share as many threads as the harness has | The longest stories can use every core. Those of `on_seeds` took up to 307 s on one thread |
| The stories use mimalloc, as `ledgerline-sim` did | 120 seeds of long queues took 80 s of CPU, for 94, when this was [first tried](unlanded-work.md) |
| It keeps freed memory for the next seed | 120 such seeds spend 0.1 s in the kernel, for 3.2 s of 70 |
| Clippy and rustdoc have a folder of their own, where `DOCS_RS` leaves out RocksDB's C++ | They, `cargo-deny` and the tests' tools no longer come before the build |
| Nothing is built with debug information | A run took 17 minutes 27 s, for 20 minutes 30 s at an earlier commit with fewer tests and another mutant. It was not measured by itself |
| Real-process binaries run side by side, and `costly_requests` apart from the other operations | The longest are `costly_requests`, 337 s, the bindings, 288 s, and the other operations, 203 s. They no longer add up |
| A mutant gets a tenth of its seeds, and then the tests named most like it, until the first failure (`scripts/first-failure`) | Before, a mutant that only a story catches cost 3,000 seeds and every story |

## Lending cores

Twice a second the runner sets the affinity of every thread that it shares out. So the simulator has all cores before and after the real-process tests. Fixed shares would leave either side idle for minutes.
A cpuset would do the same, but needs root and a cgroup that may be written. Disks and memory bandwidth are still shared.

Priorities decide among the sharers. Builds go first, since they have few threads and others wait for them. Sweeps are next: a seed that takes five minutes counts as hung.
The stories of `clients` come last, and fill every gap. A sweep still plays 100 fresh seeds for each core of the whole machine.

## No gain

- **The simulator's profile is flat.** In the stories of large commits, copying has 11% and comparing keys 5%, spread over dozens of callers, nearly all in the shipped code. No other function has 4%.
- **Merging the engine's test binaries.** Each compiles in under 25 s, and they run beside the rest of the build. Apart, each can have its own cores.
- **One build for tests and programs.** They differ only in three dependencies' features. But one is tokio's `test-util`, which must not be shipped, and every crate of ours depends on it.

## On eight cores

CI moved to eight cores, with the same 90 minutes. The last run on 32 took 22,000 s of a core for its mutant alone, since [nothing caught that](status.md). That is 46 minutes of eight.

| work | seconds of a core | now |
|---|---|---|
| The drawn mutant | 1,000 to 22,000 | `scripts/test-long`. CI checks that each mutant applies |
| Seeds 616 to 9,999 of long queues | about 4,300 | `scripts/test-long`, unchanged. CI keeps that story's 2,600 other seeds |
| Fresh seeds | 100 for each core, as before | So 800, for 3,200 |
| Building the tests; the programs | 5,600; 1,600 | |

A run took 48 minutes with the dependencies built, which spared it about 2,000 s of a core. So a fresh clone should take about 52.
The tests with a real clock need no change. Those that want six cores or more run alone, so together with two scenarios they take 19 minutes.
