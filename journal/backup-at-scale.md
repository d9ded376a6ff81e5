# Backups and restores that grow with the cluster

**As it stands:** one leader keeps the manifest, and gives stateless tasks to any nodes: parts of the log by key range, pieces of a snapshot, and parts of a restore.
A restore's state is in system keys, and its keys are locked through the cluster state. One of all keys [goes past the logs](ingestion.md), which outdates the figures below.

## The problem

For 40 TB with a peak of 750 MB/s, [the first design](backup.md) fails four times over. These figures are worked out. Its one worker ends near 450 MB/s. Its default snapshot takes 14 days.
Its restore passes through one process, for three days. And its manifest lists 39,000 pages for each snapshot, while a restore's plan takes 2 GB.

## The backup

| option | for | against |
|---|---|---|
| Each part has its own manifest, epoch and hold | A gap restarts only one part | Expiry, ownership after a forced recovery, late manifests and the clock would each need a proof across parts, and across splits. Those are where the bugs were |
| Workers take turns at slices of time | Even load for any keys | Each slice needs a search of the logs, and every worker of a restore reads all of the log |
| **One manifest, and tasks without state** | All those proofs stand. A task that dies or runs twice leaves only unlisted files | A failed part restarts all parts, which repeats up to two seconds of copying. A load in key order has one worker |

All parts end a file at the first batch past each multiple of two seconds, so they agree without talking. The manifest takes whole rounds, and so a split is only a restart with other ranges.
Workers report 32 keys from each file, by which the leader cuts. Only the leader's own node may declare a gap for silent logs, so that one worker's bad link costs no snapshot.

A snapshot's pieces are copied side by side, and listed in key order. Their versions no longer rise with their keys, which the replay had relied on. It now looks up each mutation's range file.

Pages form a tree with 64 children to a page. A higher page is stored twice, since one damaged object would otherwise cost days. Each link says whether readings of the clock lie below it, so that `--time` and `--keep` read few pages.

LZ4 was chosen over zstd for its lower cost in processor time, by its published figures. The two were not compared here. Each encrypted object has a key of its own, derived from its name and a salt, since billions of random nonces under one key would near GCM's limit.

## The restore

Each part has its own plan, and its own count of stages, so parts never wait for each other. There is one for each worker, since every part reads each log file that reaches into it. Above 100,000 files there are more, for memory.
Rows of range files need no count of transactions, since setting them twice does no harm while the stage lasts. So one file's transactions now go side by side.

| where a lock could live | why not |
|---|---|
| In system keys that clients read, under a lease | Every client would poll one shard twice a second, for ever |
| In the view's hints | They are lost in a power cut, which lets writes in for a second |
| In system keys that proxies read as they start | Every recovery would wait for a shard |
| **In the cluster state, with a recovery** | Chosen. It costs one recovery for each restore, and a look at an empty list otherwise |

The recovery is what makes it exact: no commit that was checked before the lock can land after it, and no storage server can serve a later version without knowing of it.
A lifted lock stays for a minute, to refuse the versions at which the keys were half written. With the lock, the audit of a resumed restore, its external sort and the command's lease went: about 600 lines.

**Storage does not fill itself from the files.** That would save four of a restore's seven writes of each byte. It was [built later](ingestion.md).

## Measured

`scripts/measure-backup --size 700MB` at eb8efcfb: 12 nodes on 16 cores, with data and backup in memory. It is one run, of a few seconds each, on a machine that was busy with other work. Quillbox's audit passed on each restore.

| workers | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| catching up with the log, MB/s | 381 | 494 | 657 | 525 |
| a snapshot, MB/s | 241 | 345 | 443 | 740 |
| a restore, from start to end, MB/s | 119 | 111 | 122 | 119 |

**The target of 1.7 times for each doubling is missed, and so is a restore at 350 MB/s.** **A small restore has become slower.** In turns on one backup of 700 MB, on that machine at a load of 80, 7f152596 took 7.2, 8.9 and 6.7 s, and b72628bb took 11.3, 10.9 and 11.0 s.
The cause was not found, and storage changed between those builds too. The suspects here are that workers share event loops with storage and logs, and that eleven of them keep 352 transactions in flight where the command kept 64.
One worker is enough to saturate this cluster: `status` named the pipeline's one node and the spreading of shards as its limits, and storage's loops were nearly full too. What limits the log and the snapshot was not found.
The backup's cost and lag at the main job's top rate, and a restore to a real disk, were not measured.

A second restore of 1 GB, over shards that were already spread, took 4.1 s where the first took 10.4. [A patch](patches/restore-spreads-shards-first.patch) therefore writes a sample of the rows first, and waits.
With it those two took 13.0 and 14.0 s, as the machine's other load changed. No gain was shown, so it is left out.

A made-up catalogue of 40 TB, with 12 million files, is listed, expired and planned in under 100 MB (`crates/backup/tests/large_backup.rs`).

## What went wrong

- The first snapshot waited until the distributor had reported the data's size. In a new cluster it then began seconds after `start` had returned. It now begins at once, and is planned again when the cluster outgrows its pace.
- Locks were first checked only as a read arrived. A read can wait for its version at a node that has not yet heard of the lock, so it is checked again as it wakes. That was found by reading, and no test stages it.
