# Leads from the reviews of 3cd6cf4

**As it stands:** the reviews that found [the bugs](bugs/README.md) also named siblings, suspicions, and things that they had not tried. This page says what became of those.
A sibling that was fixed with its bug is in that bug's file, and is not repeated here.

## Run, and found to be bugs

| lead | bug |
|---|---|
| `status --wait` asks once more after its wait | [wait-gives-up](bugs/wait-gives-up.md) |
| A child of `fork()` waits beyond its timeout | [fork-child-waits](bugs/fork-child-waits.md) |
| The example `search_index` applies a whole answer in one transaction | [example-stops-at-large-commit](bugs/example-stops-at-large-commit.md) |
| Each restart forgets what was declared lost; on three machines `declare-lost` is needed twice | [missed-declaration](bugs/missed-declaration.md) |
| A coordinator that moves in a power cut | [moved-coordinator-waits](bugs/moved-coordinator-waits.md) |
| Rows that are bad on every replica | [unreadable-key-stops-replicas](bugs/unreadable-key-stops-replicas.md) |
| A server with a small disk is emptied only when it has failed | [full-disks-keep-shards](bugs/full-disks-keep-shards.md) |
| Thousands of shards with bounds of 10 kB on one server | [long-bounds-swell-map](bugs/long-bounds-swell-map.md) |
| A claim that is first in one line while it waits in another is not charged | [turn-idles-hot-key](bugs/turn-idles-hot-key.md) |
| Batches alone can exceed the bound on frames | [payloads-overflow-logs](bugs/payloads-overflow-logs.md) |
| A client keeps writing conflict ranges over the users' own keys | [wide-conflicts-starve-writers](bugs/wide-conflicts-starve-writers.md) |
| Beside ten writers of 9.9 MB, a client had no read for over 10 s | [large-commits-outrun-storage](bugs/large-commits-outrun-storage.md) |
| After a proxy had frozen, writers of 9.9 MB ended up to 33 s late, some with error 1021 | [searches-read-large-commits](bugs/searches-read-large-commits.md) |
| The sample of keys is thinned in one step | [thinning-stalls-storage](bugs/thinning-stalls-storage.md) |

## Run, and found to be none

| lead | what we saw |
|---|---|
| Once three machines have had slow logs, none is replaced | Only while the earlier ones are on probation: `slow_logs_are_put_up_with_no_longer_than_the_probation_of_those_that_are_well_again`. That story makes no commits meanwhile |
| A flapping log stays in a team of three after machines have stalled in turn | Commits go on: `any_two_machines_may_flap_after_others_have_frozen_in_turns` |
| A commit in doubt cannot be resolved while a listed team is all gone | That takes four lost machines. Later attempts are resolved at once, and one of that team's time when the hold moves: `logs_of_held_commits_that_are_all_gone_hold_up_only_attempts_of_their_time_until_the_hold_moves`. Attempts that one client asks about together do wait together |
| A write-off reads the whole map in one transaction | With 160,000 shards, at 1 Gbit/s, the plan is made: `the_lost_shards_of_forty_terabytes_can_be_listed`. It was not carried out at that size |
| `init` with a client's certificate keeps retrying | It says at once that it needs an operator's, and fails with that after 15 s |
| A replica beside the sequencer that is over 2 s behind falls further | Its teammates answer, and the distributor replaces a server that keeps losing ground: `a_server_that_is_behind_is_replaced_only_if_it_keeps_losing_ground`. That is the planner's model, not a real cluster |
| Wide seed 700206 at dcbc1ea: a node with neither identity nor label keeps a restarted cluster waiting | The faults had removed the label, and rotted both identity files. The node refused the folder, as promised. The simulator's operator now erases it, as the error says, but only if a fault took the label. A second reader agreed, but found that this outlasted a change of disk, which it no longer does |
| Wide seed 700132 at dcbc1ea: a replica answers the audit with "too old" | It was not one replica, but others in each of 16 passes. That run has a window of 0.3 s, stalls of up to 1.1 s, and 360 replicas of shards, all of which had to answer in one pass. In such runs the audit now asks again, for as long as a stall lasts. A second reader agreed: every answer is still compared, within the same time limit, and a replica that keeps refusing still fails |
| `backup stop` hangs at a stopped site that was never seeded | On real processes it fails after its 20 s, and names `--now`. The test had waited 15 s |
| Certificates are renewed under commits; `restore --prefix` beside writers; two real releases | [The outside check](../docs/verdicts.md): `--tls`, `restore-beside`, `upgrade` |

At be96e00, 10,000 fresh seeds passed. So did 2,000 of `--progress --wide` at 9d21692.
The model check passed at full size at ce14c02. Since then only the suite's smaller models have run.

## Beyond what can be promised

| lead | why |
|---|---|
| A wrong `declare-lost --assume-gone` can split three or four machines | The command refuses a silent machine unless the operator vouches for it. [No test can tell](signs-of-life.md#what-silence-proves) one that is cut off from everybody from one that is gone |
| A third bad disk during a catch-up; three disks put back in time | Nothing that is left knows of the later state. The promise is for two |
| A client that is cut off for 30 s gets "unknown" from the retry loop | The logs cannot keep every attempt's id for ever. It is never applied twice |
| A wiped node that all have forgotten, whose file names only dead nodes | It has no address to ask, and nobody has its own |
| Damage that nothing has read is unknown | Storage is read through by `ledgerline check`, which the guide says to run regularly |

## Seen once, and not explained

These have no name and no test. Later changes have drawn most of their seeds anew. None lost data or gave a wrong answer.

- A wide seed, 152, on a tree between 2b590f4 and 0fbfb19: nodes kept losing touch with the controller under a flood, and a client went unanswered for 60 s.
- Wide seed 1574 once failed to found its cluster, and the lossy machine's story once failed on seed 49.
- Of 1,600 seeds of `--progress --wide`, six failed. Not all were traced to a known issue.
- On real processes, beside ten writers of 9.9 MB, a node of 256 MiB peaked at 271. [logs-keep-what-they-read](bugs/logs-keep-what-they-read.md) is a likely cause, but no later run passed the budget, with that fix or without.
- Two of 400 wide seeds, patched for two log teams and a hold, failed on progress where hardware stalls for over a second. They were not traced.

## Not run

- Every mutant in one go, 100,000 seeds of the last code, every story on a hundred seeds, and the suite on two cores.
- Real S3, a real FoundationDB as the source of an import since the fixes, the container, and the dashboard. We had none of those to try.
- Power cuts on XFS or btrfs, and devices with blocks over 4 kB.
- Stores of over a few gigabytes, and a log's restart with hours of segments.
- Stalls of 2 s with data beyond memory, and saves of 13 and 16 s at the peak. Those need the benchmarks' many machines.

## Wide seed 7109

At f1611586, `--wide --seed 7109` commits nothing for a minute after two machines are destroyed, and `status` counts no copy of some shard. Its processors are very slow, and stall for up to a second.
The recovery completes, and nodes then lose touch with the controller several times a second. That looks like every-node-starved, but the run ends before its audit, so it does not show that the rows are there.

## From the tests at 583ec2c8 and f4b64f14

None of these has a reproducer with a control.

- `check` fails during a routine recovery.
- Once, two nodes of a standby exited without a message around a pause of 8 s. Once, a restore on mixed releases had not ended a minute after 41 rounds of kills.
- Unnamed snapshots stay at the old site after a switchover. By reading, they end there with their lease, within a minute, and their readers get an error.
- Once, `backup status` hung for 200 s at a primary that its witness had fenced.
- After its reseeding, an old primary said that an interrupted import had "failed before it wrote anything", although it had cleared the keys.
- By reading: a backup that is made before `finalize` has no list of half-written keys.
- Not run on real processes: the rule for two runs from one generation, and a very long shard map.

## From the tests at 69a356c2 and later

None of these has a reproducer with a control.

- Once, a controller that had just been deposed logged that disks were lost, and advised `force-recover`. Once, a Python worker ended without a message.
- By reading: a `failover` that is interrupted after the witness's consent leaves the primary unable to go on alone. A witness of 252a0406 still consents with no record.
- By reading: `standby status --wait` never ends at a standby that the witness has given up. With a dead witness, `attach` advises `--no-witness`, which is refused too.
- By reading: `import --overwrite`, run again after a command that died just after its last commit, erases later commits. `backup verify` beside an `expire` calls expired files missing.
- Six failovers took versions to 8.0e15. The next would pass 2^53, where many JSON readers round them.
- By reading: a file that is put back takes writes before its folder is synced. Files are put back oldest first, and `founding-*` and `copying-*` not at all. `salvage load` does not plan again after its prompt.
- Messages of protocol 12 have changed since 69a356c2, whose clients time out at snapshots on later nodes. Only 252a0406 is a release to upgrade from.
- By reading: a moved segment stays the live file, so truncating it destroys the log. A refused node that has no cluster state never exits. A node whose disk test fails would displace the files of a folder that is put in its place.
- With two teams and both proxies on narrow links, clients got about one commit a second for 20 s, with no recovery. Related runs paused for 9.3 and 10.1 s. The fix of [backlog-blames-log](bugs/backlog-blames-log.md) is suspected.
- Once, swaps found no majority after wiped coordinators had caught up.
