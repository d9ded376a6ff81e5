# The check from outside

**As it stands:** `ledgerline-faults` runs real processes in namespaces of their own, fails their machines, networks and disks under load, and records what
clients send and get. It then verifies the order that the store itself names, against real time and by replay on a plain map. It knows only the public client and the command line.

## The problem

The simulator and its model were written by people who knew the implementation, and it never runs
RocksDB, real sockets or a real file system. We wanted a second opinion that shares none of that:
written from the documents alone, on real processes. [docs/promises.md](../docs/promises.md) is the result.

## Replay, not search

A general checker, such as Porcupine or Elle, searches for an order that explains a history. That is
exponential, or needs a special workload of list appends, with no range clears and no adds. We did not
build that. The store names its order, by versionstamps and read versions, so the checker only has to
verify it: against real time, and by replay on a plain map. Trusting those numbers is safe, because a
wrong one makes the replay differ.

That leaves commits whose outcome is unknown, which have no stamp. So each attempt writes a receipt under
a versionstamped *key*: one that lands twice leaves two. The cost is that receipts are never cleared,
and that no read can be checked until the cluster has come back to give them up.

## Namespaces, not cleanup code

The harness runs itself again as the first process of new process, mount and network namespaces.
After `kill -9` in mid-run, its 7 loop devices, its mounts and its nodes were gone within two seconds.
Disk images live in a tmpfs inside it. That keeps syncs quick, which narrows the time in which a power
cut finds something unsynced; the experiment below says that it is still enough. We left out hung
disks (`fsfreeze`), because a frozen file system would outlive the sandbox.

## Does it bite?

Beside the planted histories in its tests, we gave it two lying servers, by preloading a `fdatasync`
that does nothing, with `--seed 9 --faults kill,power-cut`.

| syncs skipped | verdict |
|---|---|
| all | Stuck after the first power cut: the nodes had forgotten their cluster |
| only for log files | 62 acknowledged commits lost, and six more promises broken in consequence |

## New mechanisms need new loads

Later the system learnt several shortcuts, and by their descriptions the check could not have reached them:

| mechanism | why the check missed it | what it has now |
|---|---|---|
| A lone client confirms its read version by itself | Only under 1,000 transactions a second; and all clients shared one host, so all saw the same network | `quiet-deposal`, with clients on a host of their own |
| A turn on a hot key comes before the commit is durable | Every attempt asked for its version before reading, which waits for just that | Twelve contenders that read first, and a check for reads that never learn their version |
| Requests are relayed to a proxy | Clients lost a machine only when the cluster lost it too, or by chance in a storm | `client-partition` |
| The page cache | 16 MB of data, and 512 MiB for each node | `--memory-mib` |
| Stand-ins, and the new rules of `declare-lost` | No machine had the pipeline class | `--pipeline-machines`, `replace`, `declare-living` |

We then built servers and clients with the simulator's mutants, unread, and ran each for 50 s:

| mutant | faults | verdict |
|---|---|---|
| `read-shortcut-unconfirmed` | `quiet-deposal` | `RealTimeOrder` broken in both runs, 282 and 351 times |
| `read-early-turn-shown` | `kill,mid-recovery` | `RealTimeOrder` broken 248 times, first within a second |

## Staying within the promises

A false alarm costs as much as a bug, so no fault may lose synced data on three machines. Two traps:

- A flipped bit can lie unread for ever, so flips in three successive faults could hit all copies. The
  fault therefore ends by erasing its victims, once the cluster has served every key and is whole.
- "Healed" is whatever `status` says. That is deliberate: each fault thereby tests `failures_survivable`.

We had one false alarm anyway. The harness briefly required a `machine` field for every node in
`status --json`, which is absent for a node that the answering one has not heard from, and so took
those answers for silence. It now goes by addresses.

## What it found

On one busy machine, between d275cb0 and a3b0caa: no broken promise in 54 runs, with 1,022 faults,
7.8 million acknowledged commits, 577,000 unknown ones and 20.7 million reads compared. Three more runs
raised only the false alarm above, and their seeds passed once the harness was fixed. The runs include
15 floods, each with about 75,000 commits in flight, and 33 power cuts with two old logs.

Three waits stayed within its limit of a minute, but are unexplained: to commit and read every key
usually takes a second, and once took 6 s (after a kill and a freeze), once 7 s and once 17 s (with
150,000 keys, after machines were destroyed). The machine's load was in the hundreds. Four runs
aimed at the first case did not repeat it.

### The second time

With the new loads, on 14 cores of one machine, with disk images in memory: 43 runs at 6c4bda1, and 8 at 2683dbd, which
only renames and moves. They had 863 faults, 13.1 million acknowledged commits, 510,000 unknown ones and 26.1 million reads
compared. Among the faults were 46 floods of at least 75,000 commits, 46 power cuts with two old logs, 107 storms and 49 quiet
deposals. Six runs had 18 nodes on 9 machines, others had 32 MiB for each node, or only three machines for storage.
No answer was wrong and no commit was lost. Two runs reported `Progress` broken, and both times the harness was at fault:

- **Seed 910001: no commit for a minute, with two of five machines cut off.** Status blamed a full disk on a third, which had
  47 MB free of 2 GB, and 49 MB of data. `low-disks` had removed its ballast without a sync, and a power cut came 2.8 s later.
  On a bare ext4 image those steps bring the file back, unless its folder is synced. The harness now syncs it.
- **Seed 910503: `exclude` was refused.** It would have left two machines for storage, and the guide says that this is refused.
  With only three of those, the harness now excludes a pipeline machine.

With the corrected harness, both seeds were later run again at 325e247, once each, and passed.

To commit and read every key took at most 8 s. Only 18 attempts read without ever learning their version, so that check has
had little to chew on. By hand, once, with TLS: a client that was cut off from its proxy could still commit, and its
certificate was still refused for `configure`.

## The third time: large commits, rejoining, and bad disks

Four new claims had never met real processes, and the check could not have reached them:

| claim | why the check missed it | what it has now |
|---|---|---|
| Freight is atomic, applied once, and unseen until it commits | No transaction came near a megabyte | `--large-clients`, and `large-commits` |
| A lost machine can join again under its name | It did so only after a restart of all, and never with under five machines | `rejoin`, and `--machines 3` |
| A coordinator that cannot write is replaced | Disks were only full or gone | `coordinator-disk`, `failed-disks` |
| Two hung disks do not stop commits for long | No disk could hang, and only a minute's silence counted | `hung-disks`, with a limit of ten seconds on any gap |

To hang a disk, we still did not want `fsfreeze`, which outlives the sandbox and lets reads through. The loop device now sits on a
one-file FUSE file system, and we stop the process that serves it (`harness/cable.rs`). We killed the harness with `-9` while two
disks hung, and no process or loop device was left. Only runs that may hang a disk pay for the detour.

Each check then met a server that was wrong on purpose, or older than its fix. We read none of them.

| server | run | verdict |
|---|---|---|
| `commit-refused-chunks` | `large-commits`, 25 s | **Missed.** Only five large attempts were refused, perhaps all for a recovery. The fault now begins with one that is bound to conflict |
| the same | `large-commits` with that, 25 s | `Snapshots` broken 161 times, and three more promises |
| the same | `client-partition --large-clients 2`, 25 s | `Snapshots` broken 6,181 times, and four more promises |
| `read-part-of-chunks` | `large-commits --large-clients 2`, 50 s | `Snapshots` broken 848 times, `AtomicAdds` 38, and replicas differed |
| 64cff2b, before rejoining was fixed | `rejoin`, three machines | Stuck at the first, waiting for "three machines to be coordinators" |
| f74ac9f, before coordinators were replaced | `coordinator-disk` | `Healing` broken |
| f74ac9f, before hung disks were fixed | `hung-disks`, seven times | **Missed:** the longest gap was 1.6 s. The simulator had needed 130,000 seeds |
| ours, with `--patience 12s` | `hung-disks` | `Progress` broken, by a gap of 12.0 s |

### What it found

All on one busy machine, with disk images in memory. No answer was wrong and no commit was lost, but it found three faults in the system:

- **Seeds 1011 and 1013 at 4a9d1e3: the cluster never healed** from a failed disk. Dozens of shards were left with three owners on two
  machines, as [bugs.md](bugs.md#two-copies-on-one-machine-passed-for-three) tells. It needed two nodes a machine, three machines for storage, and
  moves under way. Those runs were cut short to look at status, and so have no audit. Fixed in 99d2e1e, where seed 1013 passed.
- **Seed 1011 at 99d2e1e: `declare-lost` did not know a machine that had died 3 s before.** That broke `Healing`. Fixed in 6ff2dfc.
- **Seed 1210300 at 99d2e1e: a coordinator with a hung disk was replaced by the other node on that disk,** so it took two replacements and 33 s.
  That is within the check's limit, and we saw it only in the logs. Fixed in 6ff2dfc.

| commit | runs | faults | acknowledged commits | unknown | reads compared | large attempts: committed, refused, unknown | verdicts |
|---|---|---|---|---|---|---|---|
| 99d2e1e | 32 | 406 | 6.2 million | 273,000 | 14.9 million | 1,030, 1,712, 86 | 30 passed, 1 broken, 1 could not tell |
| 6ff2dfc | 30 | 386 | 6.3 million | 259,000 | 14.6 million | 886, 1,814, 75 | all passed |

Those at 6ff2dfc were seeds 1011 and 1210300 as before, once each, and 28 fresh ones. They had three to nine machines, and five had 32 MiB for each node.
Among their faults were 42 rejoinings, 38 rounds of strikes at large commits, 21 pairs of hung disks and 15 spoilt coordinators. With two hung
disks, the longest gap in commits was 2.4 s.

Two things are left open:

- **The harness failed once.** In seed 1210300 at 99d2e1e, a hung disk began to fail requests after 29 s, so its file system went read-only and
  a later fault could not erase it. The audit was clean. We do not know why: a bare cable hung for 48 s without that.
- **A hung write is noticed after 15 s,** and only then does `--replace-after` begin. So such a coordinator is replaced 15 s later than a dead one.

## The fourth time

Since 6ff2dfc, logs had learnt to drop the tails of retried recoveries, idle batches had become rarer, an overloaded client had begun to serve the newest first, and admission had changed twice.
We ran the harness at cb17b8f on 21 fresh seeds (1300000 to 1300503), once each, with the same mixes as the third time, on one busy machine and with disk images in memory. **All passed.**

They had 261 faults of 28 kinds, 4.3 million acknowledged commits, 196,000 unknown ones and 10.2 million reads compared. Of the large attempts, 619 committed, 1,144 were refused and 60 were unknown.
To commit and read every key took at most 4.3 s, and with two hung disks the longest gap was 0.8 s.

### On separate machines

On one machine, all nodes share a kernel and a clock. So we also ran `record` and `check` against seven virtual machines of two nodes each, without TLS, with the clients on an eighth.
Shards were of 1 MiB, and `--replace-after` was 4 s. The machines had one core each at 252bfb6, and two at cb17b8f. Each recording was made once, and **every promise was kept.**

The *round* is fifteen faults in 330 s:

- power loss, which drops unsynced writes, on one machine, on two, and twice on all;
- four partitions, of which two are one-way, and one parts three machines from four while the clients reach both;
- a freeze of two machines, and of all;
- a link that delays, loses, repeats and reorders packets, and disks held to 20 operations a second;
- three clocks set wrong by one to three hours, and left so;
- two machines back with disks 200 s old, and then two with empty ones.

| commit | load | faults | acknowledged commits | unknown | reads compared | longest gap |
|---|---|---|---|---|---|---|
| 252bfb6 | 1,000 a second | the round | 188,000 | 5,500 | 513,000 | 7.1 s, with all frozen for 7 s |
| 252bfb6 | the same, and large transactions | three coordinators killed, and two of them erased | 57,000 | 1,000 | 159,000 | 0.4 s |
| cb17b8f | 3,000 a second, and large transactions | the round | 478,000 | 23,000 | 1.4 million | 7.1 s, likewise |
| cb17b8f | 3,000 a second | two machines destroyed at once, one with the sequencer, and replaced by new ones | 259,000 | 10,000 | 773,000 | 0.5 s |
| cb17b8f | 20,000 clients, offering 60,000 a second | power loss on two and on all, a partition, a freeze | 543,000 | 46,000 | 4.2 million | 3.0 s, with all off for 2 s |

The last two overlapped for half a minute. At the end `ledgerline check` found all replicas alike, and no node had panicked or stopped by itself. Unless all were off or frozen, the longest gap was 2.3 s, with the bad link.

Losing three coordinators went as [the guide](../docs/runbooks.md#three-coordinators-are-gone) says. Commits went on, a new client's too. One machine came back after 25 s, we declared the others lost, and five seconds later the cluster was healthy.

One thing could mislead an operator. With three machines parted from four, `status` mostly called the cluster unavailable, while commits never paused for as long as 0.7 s. Its answer seems to be that of whichever side it asks.

## The fifth time: teams of four, feeds, backups and zones

The pipeline, the engine's layout, failure detection and shard copies had all been replaced, and the check no longer aimed at them:

| what had changed | why the check missed it | what it has now |
|---|---|---|
| A team has four logs | `old-logs` waited for exactly three, and gave up | The fourth misses the last commits, so that one log alone has them. `empty-logs` too |
| A team does without one log | The flood's one frozen log would hold nothing back | It freezes two, and kills one |
| A log may skip batches; a proxy's payloads go ahead of their order | No fault aimed at either | `lagging-log`, `frozen-proxy` |
| Commits resume within ten seconds | It allowed a minute, except with hung disks | That limit under every plain fault |
| Change feeds, backups, zones | They were new | A feed in every recording, `--backup`, `--zones` |

Each then met a server with one of the simulator's mutants:

| mutant | run | verdict |
|---|---|---|
| `feed-drops-chunks` and `backup-replays-what-a-file-has`, together | `large-commits --large-clients 1 --backup`, 25 s | `ChangeFeeds` broken 18 times, and `Backups` in all three restores |
| `recovery-witness-restarted` | `old-logs`, 60 s, on five machines and on nine | 320 and 779 acknowledged commits lost |
| `commit-three-copies` | `lagging-log,empty-logs`, 90 s | **Missed.** Probably because, with disks in memory, the third sync follows the second at once |
| the same | `old-logs,empty-logs`, 90 s, once the third log's disk could stop first | 15 acknowledged commits lost |

We had one false alarm: four frozen nodes "crashed" with SIGHUP, because the shell that had started the harness in the background ended.
A stopped `sleep` met the same end. Start background runs with `setsid`.

The harness also failed once, at seed 2100055: a disk was still busy just after its nodes had been killed. We suspect the engine's io_uring,
which the kernel takes down after the process has gone. The harness now waits for the disk.

### What it found

**No promise was broken** in the other 38 runs, between 63d4490 and 69716d1, on one busy machine and with disk images in memory. Fourteen were at the last two
commits checked, c34245b and 69716d1. They had 3 to 14 nodes, and 705 faults of all 32 kinds, among them 90 power cuts with two old or empty logs and 31 floods of at least 75,000 commits.
There were 8.3 million acknowledged commits and 314,000 unknown ones. It compared 18.6 million reads, 8.1 million commits with the feed, and 63 restores.
Where it demands ten seconds, the longest pause was 0.7 s.

## The sixth time: a new reader, and what was left out

In one day the cache, the window's trees, the client's reads, the C futures, the resolver's history and failure detection were rewritten, and rolling upgrades arrived.
Someone who had written none of it, nor the check, listed the promises again. These were out of the check's reach:

| what was promised or changed | why the check missed it | what it has now |
|---|---|---|
| Trees and pages that compare keys by their heads | All keys had one length and differed in decimal digits, and no value was empty | Keys of up to 3 kB that begin one another, and empty values |
| The C API | The recorder is a Rust client | `record_through_c.py` |
| *Each* client's commits resume, whatever two machines do | One connection's commits hid another's pause. No machine flapped or lost packets | The limit for each connection; `lossy-links`, `dial-out-only`, `flapping` |
| The watermark is announced lazily | The load always carried the news | `quiet-loss` |
| TLS, S3, holds, `expire` | It used none | `--tls`, `--s3-server`, `store-outage`, `--held-feed` |
| `readdress` and `force-recover` | Its clients could not connect anew | A fault for each |

With the mutants `cache-limited-fill-is-whole` and `commit-range-conflicts` together, the harness reported seven broken promises, and the C recorder five in 20 s.
The other new checks have met no mutant.

### What it found

**No promise was broken** at 74237262. Ten short runs on earlier commits of that day also passed.

| where | runs | faults | acknowledged commits | unknown | reads compared | commits compared with the feed | restores | longest pause where ten seconds is demanded |
|---|---|---|---|---|---|---|---|---|
| one machine each, 3 to 16 nodes | 17 | 766, of all 41 kinds | 12.8 million | 651,000 | 41.3 million | 13.0 million | 21 | 1.8 s |
| nine machines in three zones | 6 | below | 1.17 million | 77,000 | 3.4 million | 1.15 million | 4 | 2.2 s, in a power cut of all |

The nine were virtual machines with two nodes each, TLS, and a backup to moto. Clients ran on two more, three recordings at a time: one with large transactions and restores,
one with a held feed and a zone of its own, and one through the C API. Each was checked where it was recorded, with the limit of ten seconds added for its whole length. In ten minutes they had:

- power loss on two machines, on a whole zone three times (once with its disks erased), and on all twice (once with two old disks, once with mixed releases);
- a zone cut off and a zone frozen, the sequencer frozen, and two machines cut off, one way and both;
- a disk of 20 operations a second beside a link that lost, delayed, repeated and reordered packets; all disks slow; all links held to 100 Mbit/s; two wrong clocks;
- a machine destroyed, and replaced by a new one;
- a rolling upgrade with a rollback. Finalizing was refused while that machine was old, and succeeded afterwards.

In the end all replicas agreed, the backup had no gap, and no node had panicked. The links of 100 Mbit/s, which the load filled, caused at least three recoveries with no machine at fault.

Two more runs could not tell, though their audits were clean:

- **Seed 3200001 waited in vain for a team of four.** An earlier fault had asked for two resolvers, and on five nodes that leaves a team of three, which an idle cluster shows too. The harness now takes that request back.
- **Seed 3200003 got only 16,128 commits in flight** for its flood, with nine nodes and another run on eight cores.

We stopped three further runs before their verdicts, to free the machine. One of them was the only one in which the proxy left the sequencer's node *because of load*, so that is checked only as an operator's `configure`.
And in all but one of the finished runs the keys that clients fight over happened to be 3 kB long. They are short now.

## The seventh time: scenarios, and a verdict for every promise

Reviews of 3cd6cf4 found about a hundred [bugs](bugs/README.md), mostly where the harness did not go: backups, operators' commands, large requests, layers, and what `status` says.
So there is now a second checker, [of scenarios](../docs/promises.md#the-scenarios), and [a list of 116 promises](../docs/verdicts.md) with a verdict for each. Those who wrote them wrote none of the fixes.

On the old build, `application`, `dropped-history`, `leaps` and `many-resolvers` each showed a known bug. `memory` did not, so it is too light. What nobody had tried held there: damaged backups,
forged and damaged replicas, random damage to any file of two machines, two restores at once, batch priority, and power cuts on XFS.

The fixes were checked as they came, at six commits from 255d647 to 1669bc5. No commit was lost, and no read, feed or restore was wrong but by a known bug whose fix had yet to come. Two bugs were new:

- **wait-gives-up.** `status --wait` asked once more after its wait, and failed at once if that met a recovery. It was as old as 3cd6cf4. `waiting` shows it.
- **degraded-under-a-hold** came with the fixes to `status`. Under a hold that stands still, one crash of a log kept the cluster degraded until the hold moved. `held-restart` shows it. It was not fixed at 1669bc5.

**What it could not tell.** The machine's load average was 60 to 230. `frozen`, `huge` and `many-resolvers` failed at 1669bc5, and `loss` at 68f3be2, by pauses or recoveries while nodes were starved.
The first two had passed at bc723d2, with less than half that load. All four need a run on a quiet machine.

**Our own mistakes.** Five new scenarios were mended after a first run, for a wrong expectation or an error in the script. One run of `rot` is void, because we removed its disks.
On XFS, `old-logs` stopped the harness itself, which cannot look at a disk that it has shut down. The run without that fault passed.
