# Ingestion: restoring past the logs

**As it stands:** a restore has its shards spread while they are empty. A restore of all keys then gives its range files' rows straight to their owners, and commits only a record of each.
[`ingest.rs`](../crates/protocol/src/ingest.rs) has the rules. The backup's log, and a restore of some keys, go by ordinary commits.

## The problem

A restore [stayed at 120 MB/s](backup-at-scale.md) with any number of workers. Every byte passed the one proxy, and was written by four logs and three owners.
An empty cluster also has one team, which took the first rows and had to pass them on, while admission was slowed to let it.

## Spreading first

The restore's plan has the size of every run of range files. It stores up to 4,096 of them as a *forecast*, and the distributor counts a shard as at least that large. Splitting and balancing are otherwise unchanged.
Limits on moves go by the bytes that are really there, or the first team would give away two empty shards at a time. With 1.5 GB, 64 shards were placed within a second, before the first row, and the six owners ended within 5% of each other.

## Past the logs

| option | why not |
|---|---|
| A commit names a file, and each owner reads it as it applies that commit | An outage of the store would stop the commit stream, and with it the system keys. A file that has expired would stop a replay for good |
| A commit makes owners drop the range, and they copy it from the files | Each shard is stranded meanwhile, and an abandoned restore needs a write-off |
| A move whose source is the files | Three machines have nowhere to move to, and a former owner may still come back with the empty range |
| Owners take rows as a snapshot at a future version | Each restore waits out that lease, and a forced recovery takes such a version for a dropped history |
| Owners compare a checksum of the range at the record | A server that has only part of the range by then cannot tell |
| **Owners take the rows and a receipt first, and a record commits after** | Chosen. At no moment does a shard have fewer copies, and any failure falls back on the logs |

Only a restore of all keys ingests. Owners must first write the restore's clear to their engines, which cuts their windows short, and ingestion is not paced. Neither would do beside applications.

A feed without a hold is known only to its node. That node says so when it sees the lock, half a second before the first row. If it is later than that, the feed ends with an error at the first record.

**Wrong guess.** A server took rows if it could answer a read of their range at the transaction's read version. It can do that for a range that it has since dropped. An assertion caught it in one of 1,400 seeds.

## Review

Somebody who had not written it read it for a wrong restore, and staged two suspicions. Both were bugs: [a moving shard could lose its copies](bugs/restore-into-moving-shard.md), and [a receipt could vouch for a later copy](bugs/restore-receipt-outlasts-rows.md).
A moving shard could have been ingested by its destinations too. But each refuses until it has its copy, after the owners have written the rows in vain. The figures below are from before those fixes.

Reading found nothing wrong with a late request, a crash between a drop and its new copy, quarantine, a full disk's early clears, early reads, watches, feeds or backups.
If all three owners of a shard come back with disks from before the fill, the logs cannot replay it, and the shard has no copy.

The stories caught three of the four mutants. That of an abandoned restore was caught on 4 of 12 seeds, so its story now plays nine.
No story fails without the rule that a destination must pass the last record, and the model check knows nothing of ingestion.

## Memory

A part borrowed a quarter of the cache, but did not wait for it, and sorted 8 MiB of log on any node, at 88 bytes for a mutation beside two copies. Now:

- The plan cuts stages to the leader's memory, and a worker sizes all else by its own and by the files ([`memory.rs`](../crates/backup/src/restore/memory.rs)).
- A stage is sorted by an index of 8 bytes for a mutation. Lanes and chunks are copied only as they are sent.
- A part borrows what its largest file needs, and waits until the engine has freed that.

Nodes of 8 GiB wrote a backup of 610 MB, half of it in log files of 16 MiB. Three smaller nodes on overbooked cores restored it, once each. The changes were not measured apart, and the rates below are from before them.

| the largest node's peak, MiB | budget | d05f20d9 | now |
|---|---|---|---|
| all keys, into an empty cluster. An export's checksum matched each time | 128 | 129 | 88 |
| | 256 | 230 | 192 |
| two restores of a prefix at once, beside full caches | 128 | 138 | 129 and 128 |
| | 160 | | 150 |
| | 256 | 243 | 235 |

**So the smallest node can still touch its budget,** with another cluster's largest files. Such a file is one block for the checksum, the cipher and LZ4, and that node's engine has only 17 MiB to lend.

## Measured

`scripts/measure-backup --size 4GB --workers 8 --restore-to FOLDER`: 12 nodes on 16 cores of a quiet machine, with one disk and the native engine. The builds ran in turn, twice, and Quillbox's audit passed each time. A third pair timed out in the script's audit, and its figures were lost.

| | first | second |
|---|---|---|
| 815b729a, MB/s from start to end | 119 | 136 |
| with both changes | 368 | 334, on a host that was short of processors |

Six `dd` at once wrote 1,724 MB/s to that disk. Three copies at 368 MB/s are 64% of it, so **the target of 70% is missed**. The two changes were not measured apart.
With 1.5 GB, the owners wrote three copies, and each log 3 to 4% of one.

On a busy machine, with 1.5 GB in memory, one run each:

| workers | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| a restore, MB/s | 193 | 290 | 370 | 185 |
| a snapshot | | 559 | | 1,942 |
| catching up with the log | | 739 | | 562 |

**Only the snapshot grows 1.7 times for each doubling.** About a second of each restore passes before its first row. What binds the log was not found.
With eight workers, five such restores took 3.8, 5.6, 6.1, 8.7 and 9.8 s, the second and third on disk. The two slow ones are not explained. They began the moment that their cluster was up, so one timeout of five seconds is the suspect.

`scripts/measure-backup --size 325MB --cost 400` runs the main job without a backup, twice with one, and without again. It gave 32,111, 27,972, 29,348 and 24,840 saves a second, and on a starved host 6,457, 11,552, 11,152 and 12,608.
That is too noisy to show a cost of 5%. The lag never passed 3.9 s.

`ledgerline-bench sink` checked 687 MB/s of snapshots on the busy machine. Its own limit was not measured.
