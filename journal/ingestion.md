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
