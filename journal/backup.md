# Backup and restore

**As it stands:** a backup is the commit stream and fuzzy snapshots in an object store, listed in a manifest that each leader writes under an epoch of its own.
A restore verifies every file, and then writes range files and the sorted log through ordinary transactions. The single worker and the restore in one command, below, have been [replaced](backup-at-scale.md).

## The problem

Three copies protect against machines, and not against a wrong `clear_range`. A transaction lives five seconds, so no snapshot of everything
exists to be copied. Atomic operations mean that a log cannot be replayed "at least once". And an object store has no locks, and may
carry out a write long after it has reported a failure.

## What was chosen, and against what

**The log comes from the cursor.** FoundationDB's first backup has proxies write every mutation a second time, into system keys, which doubles the
writes and lets a dead store fill the database. Reading the logs costs the commit path nothing, and a [hold](log-cursor.md) that is broken
costs a gap in the backup and nothing else.

**Snapshots are scans, not engine checkpoints.** Checkpoints would be cheaper to take, but tie a backup to one engine's files and to the shards
of the moment, and the simulator could not run them. The scans skip the servers' caches. What they cost with data beyond memory has not been measured.

**One worker.** Slicing the log by time or by keys over several nodes was designed, and left out. The one worker takes about 0.1 core for 45 MB/s,
so it should reach a few hundred, and not Quillbox's full 750 MB/s. The manifest can list files from many writers when that is needed.

**A manifest, and not a listing.** Names alone cannot show that the newest file is missing, or that one is cut. Conditional writes would
fence a stale worker, but folders and some S3 servers lack them. So each epoch has its own manifest, the highest counts, and a worker takes a new epoch after *any*
failed write, since that write may still land. Expiry only adds a mark and deletes by the versions in names, so it needs no lock either.

**The restore sorts the log.** Replaying in commit order is one transaction at a time. Fixed lanes at the snapshot's bounds fail for a backup
that began on an empty cluster, which has one range file. Sorting 64 MB at a time gives hundreds of independent lanes whatever the keys, and drops what was
overwritten. Atomic operations are passed on as they are, so the restore has no second copy of their meaning.

**Everything is verified first,** at the price of reading twice. The alternative was a lock on the cluster until the last file has passed, which
touches every proxy, and does nothing for the data that `--overwrite` has cleared by then.

**Versions leap by a request to the sequencer,** which the client repeats until it sees a read version above the mark. A field in the cluster's
record was the first plan. But a committed batch is a better record: it needs no recovery, and no new format.

## Measured

On one shared 32-core machine, with 16 nodes on 16 cores. Data and backup were on a memory file system unless it says otherwise, so these are costs in processor time.

The main job at 15,000 saves a second, 1 ms apart, through the C API, in four steps of ten seconds on one cluster (834dcf5). A snapshot ran through most of each backed-up step.

| backup | save p50 | p99 | saves per server CPU-second | the worker's node |
|---|---|---|---|---|
| off | 9.8 ms | 20.5 ms | 2,137 | 0.43 cores |
| on | 9.7 | 20.5 | 2,071 | 0.53 |
| off | 9.8 | 20.4 | 2,240 | 0.39 |
| on | 10.5 | 20.7 | 2,140 | 0.53 |

That is 3 to 4.5%. The newest restorable moment was 0.7 to 3 s old whenever it was looked at.

With an S3 server frozen for 72 s under 300 saves a second, and holds limited to 35 s, the longest gap in commits was 40 ms. Status said `BEHIND`, the hold was broken,
and within 6 s of the thaw the backup was current again, with one gap.

| restore, verifying included | files | time | |
|---|---|---|---|
| a snapshot (834dcf5) | 1.4 GiB | 9.0 s | 170 MB/s |
| the same and 0.8 GiB of log (256f550) | 2.2 GiB | 14.4 s | 165 MB/s |
| the snapshot (c004b56) | 1.4 GiB | 6.7 s | 225 MB/s |
| the same and the log (c004b56) | 2.2 GiB | 11.3 s | 210 MB/s |
| a snapshot, onto one real disk that others were using too; two runs (c004b56) | 0.7 GiB | 3.9 and 4.9 s | 185 and 147 MB/s |

The command takes one core. At first the three founding storage servers were the limit, since shards spread more slowly than they filled.
With the new placement of bulk loads and the fix for leaping versions (below), the data lands evenly, and the one team of logs is the busiest part, at 80%.
Nothing larger than these few gigabytes has been restored.

`ledgerline import` copied and verified 96 MiB of Quillbox from a locked FoundationDB 7.3.79 in 2.6 s. The job's audit then passed on the copy, with new saves on top.

## What went wrong

- `expire --keep 0s` deleted nothing. The manifest's last reading of the clock is a second older than its log, and a time after it had no version.
- The folder store made a vanished folder afresh, and would have gone on "backing up" to the local disk. That was seen in reading, and now each
  operation looks for the folder, and each checkpoint for the backup's id.
- After versions had leapt, the distributor took every storage server for stuck, since it measures their lag in versions. For some seconds status said
  "unavailable" and no shard could move. The simulator's leaps were too short and nothing looked at status then. An import from the real FoundationDB showed it.
- The simulator found no bug in the first 3,000 seeds, so it was given seven planted ones. It caught each within 175 seeds.
