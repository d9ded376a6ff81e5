# The simulator, and how we know that it can fail

**As it stands:** the shipped nodes and clients run on our own executor, with a simulated clock, network and disk, and a seed repeats a run exactly. What committed is read from a ledger in the store, and replayed on a plain model.
Staged stories reach what random faults seldom do, and mutants (`scripts/mutate`) show that the tests can fail. [cost-model.md](cost-model.md) is about using it for speed.

## The problem

The promises are about rare interleavings: a power cut in the middle of a recovery, with two old disks.
Real processes reach few of those in an hour, and cannot repeat them. We wanted 100,000 runs of the
shipped code, each repeatable from a number, in minutes on one machine.

## Choices

**Our own executor.** The libraries that we surveyed either tear writes only at a prefix, or do not lose
unsynced data at all, or order `select!` differently between runs. The runtime's traits are small, so the
whole simulated world is about 1,700 lines. A seed costs 0.18 to 0.22 CPU-seconds on a busy machine and
covers 16 simulated seconds on average. We built no rival.

**The store keeps the record of what committed.** A checker needs the outcome of commits whose clients
never heard it. We could have tapped the logs, but then the model would believe the code under test.
Instead each attempt appends its number under a versionstamped key, and the run ends by reading that
ledger and replaying it on a `BTreeMap`. There is no search, and a commit that lands twice shows as two
rows. The ledger also grows, which keeps shards splitting and moving. The price: every commit touches one
range, and a run that gets stuck reports only that, since it never reaches the replay.

**Status decides when damage is healed.** At most two machines may have lost data at once, and the
cluster's own status says when they stop counting. So a status that boasts leads to a lost commit. The
same goes for `safe_to_remove`: such a machine is destroyed at once and not counted.

**Load is light, but aimed.** The first version spread a few hundred transactions over a run, and most
faults met none in flight. Now clients are stirred just before a fault. The first 2,000 seeds after that
change found the one bug that lost acknowledged commits (see bugs.md).

## Mistakes in the simulator itself

- Two faults did their work inside the arguments of a tracing macro, so they happened only with
  `--trace`. A test now compares the hash of a run with and without it.
- In a cluster of three, `failures_survivable` is 0 at best, and we took that for healed while some
  batches had one copy left. Small clusters now also wait until storage has made those batches durable.
- A client that was cut off while every node that it knew was destroyed cannot find the cluster. It is
  now restarted with a current cluster file, and only in that case.
- Swapping two nodes' disks left their old images behind, which later cloned a node (see bugs.md).

## A thousand nodes

`ledgerline-sim --seed 1 --nodes N` at a3b0caa. Times are simulated, and the simulator charges nothing for
computing, so they show round trips and timers, not what a saturated controller would do. A poll is one
wake-up of one task. Every run then passed its audit.

| nodes | formed | idle bytes a second, per node | idle polls a second: median node, busiest | commit after a log is killed | cost |
|---|---|---|---|---|---|
| 10 | 0.9 s | 4,855 | 174, 571 | 6 ms | 3 s |
| 100 | 0.9 s | 3,054 | 36, 1,873 | 8 ms | 9 s |
| 1,000 | 1.7 s | 2,662 | 38, 7,519 | 10 ms | 71 s, 2.4 GB |

The median node is flat. The busiest is not: it grows with the cluster.

## The mutation check

`scripts/mutate` removes one rule at a time, by a patch from `crates/sim/mutants`, and looks for the first
failure in seeds 0 to 3,000, and then in the unit tests and the model check.

At first the simulator missed five that it should have caught, mostly because the shipped client is too
well behaved to ask the awkward question. Each led to an addition:

| missed | why | added |
|---|---|---|
| read-before-snapshot | clients ask a shard's old owners about old versions | `snoop` asks every node, at any recent version |
| unknown-no-fence | no commit ever arrived after its client had resolved it | requests that arrive after their caller saw a reset |
| unknown-expired-is-no | clients resolved within the logs' retention | clients that hear nothing for seconds |
| recovery-restart-unseals | a deposed proxy met some other error first | `ghost` asks the logs of past generations |
| recovery-other-generations-end | clients stop listening to a deposed proxy | `stubborn` waits for it; a proxy that misses several generations |

Results at a3b0caa, except those marked *, which were run again at 0ce5125: one patch was out of date,
and two runs had failed on an unrelated bug (a log on a full disk), which would have passed for a catch.
One of those then met a second unrelated bug (an old disk that waited for ever), and was run at 52e3745.
So read what a failure says. Seed numbers change with every change to the code.

| mutant | caught by | how |
|---|---|---|
| commit-range-conflicts | seed 13 | P3 |
| commit-three-copies | seed 31 | P1 |
| commit-too-old | seed 63 | P3 |
| read-before-snapshot | seed 4 | P2, a wrong scan |
| read-cached-watermark | seed 1 | P2, a stale read version |
| read-early | seed 3 | a wrong answer in Quillbox |
| read-joins-client-round * | seed 1 | P2, a stale read version |
| read-joins-proxy-round | seed 1 | P2, a stale read version |
| read-stale-edition | seed 5 | P6, a replica differs |
| read-unconfirmed * | seed 119 | P2, a stale read version |
| recovery-asks-once | model check | `three_coordinators_with_a_power_cut_and_a_bad_disk` |
| recovery-no-catch-up | model check | the same |
| recovery-other-generations-end | seed 52 | P1 |
| recovery-resolver-history | seed 115 | P3 |
| recovery-restart-unseals | seed 4 | a past generation is vouched for |
| recovery-role-outlives-boot | seed 38 | P1 |
| recovery-seal-not-binding | seed 4 | P2, a stale read version |
| recovery-seal-omits-unsynced | seed 9 | P2, a stale read version |
| recovery-shared-id | seed 16 | no recovery succeeds |
| recovery-tail-one-copy | seed 7 | clients are stuck |
| recovery-unchosen-record | seed 5 | the cluster stops, saying that commits are missing |
| recovery-watermark-start | seed 3 | P2, a stale read version |
| recovery-witness-blank | unit test | `restarted_logs_are_believed_only_all_together` |
| recovery-witness-restarted | seed 46 | the cluster stops, saying that commits are missing |
| shards-arrival-on-old-map | seed 8 | a shard has no copy |
| shards-chunk-version | seed 49 | P2, a wrong scan |
| shards-chunk-version-not-durable | seed 33 | P2, a wrong scan |
| shards-dead-server-pins | seed 22 | it never heals |
| shards-drop-on-old-map | seed 194 | it never heals |
| shards-lost-owner-pins (added later) | unit test | `an_owner_that_is_declared_lost_pins_nothing` |
| shards-no-stand-in (added later) | unit test | `a_pipeline_node_stands_in_for_want_of_a_machine_or_of_room` |
| shards-owner-below-trim | unit test | `a_copy_from_before_the_trim_point_makes_no_owner` |
| shards-slice-not-durable (added later, run by hand at ba457f4) | seed 28 | P1, a wrong value |
| shards-trim-ignores-destinations * | unit test | the same |
| shards-trim-past-irreplaceable (added later) | unit test | `a_stand_in_keeps_room_for_its_log` |
| unknown-expired-is-no | seed 119 | P4, a refused commit took effect |
| unknown-no-fence | seed 247 | P4, a refused commit took effect |

Four more came later. `read-early-turn-shown` fails within 21 seeds ([hot-ranges.md](hot-ranges.md)), and the
[check from outside](independent-check.md) catches both it and `read-shortcut-unconfirmed`. The others,
`cache-fill-races-write` and `cache-prunes-unknown-deletes`, remove rules of [the cache](storage-cache.md).

Of the first set, five are out of the simulator's reach in 3,000 seeds. Three blank logs are beyond P1, so it never makes
them. The two rules of the coordinators need a restart inside one round of voting, or a stale quorum at
just the wrong moment, which is what the model check is for. The two rules of the trim point seem to cover
for each other.

## An operator's mistakes

Storms stay within two damaged machines, so for long no random run reached what lies around `force-recover` and misplaced folders. Now 15% of ordinary seeds draw one mistake (`sim/src/mistakes`), and `--mistake NAME` gives it to every seed.
It is drawn from a generator of its own, so each seed's storm is as before. It begins once the cluster has healed, and goes on beside the seed's harmless faults.

| mistake | what must hold |
|---|---|
| `blank-stores`: a shard's owners run without their stores, which return | the model's audit |
| `empty-folders`: the same with whole folders | the model's audit |
| `misplaced`: the store or log of another node, cluster or clone | the audit, with direct reads of the takers; foreign rows and another cluster's segments stay on disk |
| `declared-lost`: a machine that is off, stopped, frozen or cut off | only a stopped one passes for stopped; the audit, after a wrong word |
| `clone`: copies of all disks, fenced until they are readdressed | the audit; the clone keeps serving its own rows alone |
| `write-off`: while the last copy is away | only named ranges lose rows; the keeper still has them, and `salvage` loads them |
| `keeper`: an excluded last keeper is erased when status allows | the same |
| `forced`: three coordinators are only away | the new history has no row that was sent later to the old; 5 s after they meet, the old serves nobody, even after a power cut; given-up rows are on some disk; either history can go on |

The last three give up data, which the model cannot express. They come after the audit, unless the seed ends in a restore or a dare, and are judged by a tally of rows that are each written once.
A seed with a mistake costs 1.0 to 1.5 CPU-seconds, against 0.6 without.

They found [keeper-safe-before-set-aside](bugs/keeper-safe-before-set-aside.md) and [mounting-hides-logs](bugs/mounting-hides-logs.md). They also showed that a node with no controller calls the cluster available while commits go on, although a shard has no copy. It does say that the quorum is lost.

Six mutants were applied together, so a failure is credited by its text:

| mutant | result |
|---|---|
| stranded-shard-trimmed | 4 of 12 seeds of `blank-stores` |
| write-off-erases-old-store | 10 of 12 of `write-off`, and 1 of 80 of `forced` |
| identity-foreign-store-taken | **survived** 80 of `misplaced` |
| lineage-stopped-node-serves | **survived** 80 of `forced` |
| status-removes-undecided-keeper, stranded-owners-get-logs | not run so. Each undoes the fix for a failure that the mistakes found |

So the checks of `misplaced`, `clone` and `declared-lost`, and that of a dropped history's silence, have not been seen to fail.
By the outside check, a foreign store is served only if its batch number is one that the logs have or soon reach, which `misplaced` does not aim at.

The first operator was wrong more often than the system. It believed one look at status just after a fault, did not declare lost the machine that status waited for, and did not stop a node that had only part of a shard.

## What it does not see

- RocksDB, TLS, the kernel and threads: it runs a model engine on one thread. The fault harness has those.
- The cost of computing, and so overload. Only [runs that measure speed](cost-model.md) pay it.
- A second round of damage is rare: the cluster heals during the storm, and may be damaged again, in about
  4% of seeds.
- The tests' slice is 100 seeds a core. Some bugs here showed in one seed of 4,000, so run a sweep after
  any change to recovery or shards.

## A sweep of 100,000

At 0e0618d, seeds 3,000,000 to 3,100,799 all passed, as had 36,000 others on the same code. One rare path,
a storage server giving up on an entry that all three of its logs have lost, ran in only two of the twelve slices of 8,400.
That path later turned out to hide a bug, and is now staged ([bugs.md](bugs.md)). The sweep is older than the cache, the
shortcut, early turns and stand-ins.

At 2683dbd, with all of those, 99,999 of 100,000 passed (50,000 each from 10,000,000 and from 10,100,000). The other was the audit's
mistake ([bugs.md](bugs.md)). With the audit corrected (0b4dc3b, the same shipped code) it passes, as do 24,000 more from 11,000,000,
in which every probe fired. Fourteen mutants were run again there, and the simulator caught each within 420 seeds: both of the cache,
`unknown-no-fence`, and the eleven of recovery that it had caught before. The model check caught the other three of recovery.

At 6ff2dfc, 99,998 of 100,000 passed, from 31,000,000. One was the storm's mistake and one a bug in the distributor, both in [bugs.md](bugs.md). With those mended (5196a72),
all 100,000 from 32,000,000 passed. The fourteen mutants of recovery were run again at 6ff2dfc, and all were caught. A reviewer expects more false failures like the
first, since a transplant or a wipe can still strike a third coordinator.

At facb23f, 49,999 of 50,000 passed, from 33,000,000. The other was [a rebuild that never ended](bugs.md#a-server-that-was-always-receiving-shards-kept-the-store-that-it-had-set-aside).

## Looking for the next failure

Each sweep of 100,000 had found one or two, so we tried to make them less rare, by changes to the weather that are not committed.

| seeds | code | failures |
|---|---|---|
| 40,000 as shipped, from 40,000,000 | 26503d0 | none |
| 10,000 as shipped, from 40,080,000 | 3b5882c | none |
| 24,000 as shipped, from 43,000,000 | 252bfb6 | none |
| 24,000 with storms twice as long, mostly of faults that lose data, and shards of 4 or 16 kB | 26503d0, and shortly after | none |
| about 9,300 with dense storms on one of five themes, such as destruction, twins and exclusions | 296e59a | one, [a wiped node that never rejoined](bugs.md#a-wiped-node-could-not-find-its-cluster-though-the-controller-knew-where-it-was) |

Most rare failures have been of progress, so in the last 34,000 ordinary seeds we also printed how much of each 60 s allowance was used. Healing took over 15 s in
about one seed of fifty, over 30 s in fewer than one of 2,000, and 36 s at worst. The slow ones that we read were chains of moves, each of which waits for a window of 5 s
to become durable. None was stuck. The slowest first commit that we saw took 19 s, while the operator declared two machines lost by turns.

A seed now also draws the size from which a resolver keeps writes in a list. No seed had reached that code, and a third now find a write there.

## All the mutants again

At 0d7a5c6 all 45 were caught, and every patch applied. The simulator caught 37, each within seeds 0 to 830, which the unchanged tree passes. The latest were
`read-shortcut-unconfirmed` (830), `unknown-expired-is-no` (694) and `read-unconfirmed` (597). The new `commit-lists-unread` fails at seed 3. The eight that the table above
gives to the model check or a unit test got only 20 seeds, and were caught that way again.

## The last sweep

At cb17b8f all 100,000 seeds from 50,000,000 passed: 464 simulated hours, with 58 million reads and 27 million commits held against the model.

## Bugs that we had not thought of

All our mutants had been written by those who wrote the tests. When a reviewer planted eight bugs, the simulator caught three. The model was not at fault: the workloads did not get there.

- **Rows were rewritten so often that the window answered most reads,** and the cache was seldom asked twice about one range. `archive` now reads 400 rows that seldom change, in overlapping pieces.
- **A later `Set` hid a mutation that had been applied twice.** `totals` only ever adds.
- **`And`, `Or`, `Xor`, `Max`, `Min` and `ByteMin` were never used,** and no append came near the limit. All are now, with operands of any width up to 16 bytes. The model works on whole integers, and the shipped code a byte at a time.

| mutant | seeds that failed, at f57e0c1 |
|---|---|
| `cache-stopped-scan-is-whole` | 4 of the first 24 |
| `cache-limited-fill-is-whole` | 2 of 7 |
| `cache-limited-scan-is-whole` | 3 of 25 |
| `atomic-compares-from-the-low-end` | 2 of 15 |
| `atomic-and-with-absent-is-zero` | 5 of 8 |
| `atomic-append-ignores-limit` | 3 of 303 |
| `shards-copy-applies-twice` | 1 of 1,500; since copies keep a backlog, 3 of 52 |

The last was too rare to rely on, so it also got a story, in which shards full of totals move to a server that lags. With copies as they are now, that caught it on eight seeds of eight.

### Ten more

Then somebody who had not read the tests planted ten more, in the new code. They are the mutants named `planted-`. **Six were caught:** four by the simulator, at seeds 16, 143, 303 and 570, and two by property tests.

The other four got through 1,700 seeds and every test. Their paths are rare: a payload is dropped for its deadline in one seed of 2,000, and a search crosses a log's gap in one of 300.
Each now has a unit test that fails with the bug. For two, the rule first had to become a function of its own. That closes these four, and says nothing good of the next ten.

The same run found that one of our own mutants, `commit-stamped-key-unchecked`, had never been caught. No workload reads where a versionstamped key will fall and depends on it. It has a unit test now too.

**A mistake to avoid:** `scripts/mutate NAME` does not check the unchanged tree. Seed 1763 [failed by itself](bugs.md#a-configured-count-of-roles-forced-them-onto-bad-machines), and so "caught" 23 mutants. We ran those again after its fix.

### Why they got through

The four had one cause: **a run is too small to reach a threshold.** Fifteen constants were shrunk for unit tests, and the simulator ran with their shipped values. No transaction was large enough to be
compacted, and no payload late. We could have made each a setting, as a dozen are, but that passes a field through every layer for each. Instead shipped code asks `provoke("name")` beside such a
condition. It is false in production. A seed turns on none, 30% or 70% of the places, each with a chance of its own, for as long as its faults last. A first version left them on until the operator had
finished, and failed 8 seeds of 800 for progress: a source that refuses every copy lets no exclusion end.

Two workloads also lacked a shape: an old snapshot behind a consumer (`drain`), and clears that nothing overwrites (`archive`).

| planted bug | seeds that failed |
|---|---|
| `compact-skips-overlay` | 3 of 56 |
| `resolve-forgets-finds-at-gap` | 2 of 46 |
| `indexes-before-late-drop` | none of 400 while only deliveries were made late; 2 of 71 once any payload was |
| `kept-scan-ignores-limit` | 2 of 161 |
| `joined-gap-keeps-earlier` | 2 of 37, by `drain` |
| `filter-clears-last` | 2 of 97 |
| `last-key-covers-bucket` | 2 of 194 |
| `backlog-drops-straddling-clear` | **none of 400**, even with a slow source and the clears in `archive` |

The other two were not run again. These were known to us, so the real test is the next ten.

## Stories on forty seeds

The staged stories had run on seed 1 alone, and of 39 other seeds, 9 failed one. `scripts/stories` now plays each on forty. The suite still plays one, since forty take over an hour of one core.

Forty is not many. The story of a rebuild among arriving shards passed its forty, and failed 3 of the first 240. That was
[a bug](bugs.md#a-long-copy-kept-the-stream-from-becoming-durable).

2d6d184 had doubled a sleep in the story of the kept parcels, to suit slower code, and we were asked whether that had blunted it. The sleep comes before the fault, and lets the distributor
hear of a write, which 9cc95c5 had slowed from every 0.3 s to every second. No limit changed, and the story asserts that its moment was reached. The rule that it guards is now the mutant `shards-trim-without-margin`,
which the story's three seeds caught in all of ten tries. So we let the change stand.
