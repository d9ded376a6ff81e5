# A standby site

**As it stands:** a standby is an ordinary cluster whose sequencer takes its versions from the primary's stream. Seeding, switchover, failover and the witness work.
One node at each site carries the whole stream, so 750 MB/s is not reached by design, and rejoining copies everything. [The guide](../docs/standby.md) has the rest of the limits.

## The problem

Losing a region meant days of restoring. Quillbox's sync cursors are versionstamps, so a second site must have the same ones, and commits must not wait for it.
The trap is that the shard map is ordinary data: a standby that commits its own would use up versions.

## Options

None of the others was built, so the reasons are arguments and not figures.

| option | why not |
|---|---|
| One cluster across regions | A read version, staging and the append each cross the distance |
| Replay a change feed as ordinary transactions | Versions and commit ids differ, so cursors break and commits in doubt cannot be resolved |
| A standby that commits nothing, whose distributor commits through the primary | Every reader and writer of system keys needs a prefix for its site, and every shard move a distant round trip |
| **The standby's own transactions ride in the mirrored batches** | Chosen. They take the indexes after the primary's, and no version. Storage, the distributor and the backup do not know of sites |

Either of the last two cannot repair shards while the primary is out of reach.

**Seeding goes in the stream.** A page is read at the version of the batch that carries it, so it is exact from there on, and its progress commits with it. The same code overwrites an old primary.
Workers that commit pages with a conflict check would use many nodes, but never finish a hot range. To scale, give each of N lanes every Nth batch and a part of the keys.

**Every change of role is a recovery.** That gives the last version of a role exactly, and proxies need no news within a generation.
A client treats a move like one more recovery: generations are ordered by epoch first, and its reads, watches and commits in doubt carry on.

**A standby is founded as any cluster is,** and the primary's versions leap past its own. That costs the transactions under way one retry, and spares `init` a second path.

**The witness's limit is enforced by proxies.** A sequencer that stopped would be replaced again and again.

## Figures

Two `dev` clusters of five nodes, with `--site-round-trip 80` and their data in memory, on 32 cores that other work kept at a load of 60 to 90. Each is one run, so the tails say little.
Clients were beside both sites. Quillbox ran through `libfdb_c.so`, and its audit passed after each step. Lag and pauses are from `crates/client/examples/standby_probe.rs`.

| | 2,000 saves a second | 5,000 | target |
|---|---|---|---|
| the stream, MB/s | 6 | 16 | |
| lag: p50, p99, ms | 46, 103 | 50, 167 | p99 150 |
| a save's p99 alone, and with a standby, ms | 28, 25 | 25, 55 | within 5% |
| the slowest save across a switchover and back, ms | 108 | 294 | 1,000 |
| from killing the primary to the next commit, s | 2 | 2 | 5 |
| seeding 95 MiB, until `ready`, s | 1.8 and 1.4 | 2.2 and 1.6 | |

A failover spends 1.5 s of that on trying for a switchover. Nothing was measured at 70% of the top rate, or on a quiet machine, and the cost of shipping was lost in the nodes' other work.

## What went wrong

- Reads that were under way at a site without power waited for their connections to time out, and one lookup of the shard map held up the whole client. They now end when it moves.
- Only the controller listened to the other site, and a generation can outlive it. The sequencer now listens too, and seals its logs.
- A leap of a fixed length is not enough: both sites can fail over from one version. The model shows it in eight steps, and each epoch now has versions of its own.

## An independent review

It read the change for two primaries, wrong answers and lost data. All three faults lay in what the model leaves out, and each now has a story in `standby/mishaps.rs`.

| fault | why the model missed it | fix |
|---|---|---|
| After `force-recover` a standby stops, but its own versions leap and go on. `failover --force` took their end for the last one kept, so lost commits did not count as dropped | Its stopped sites stand still | The record keeps the version at which the site stopped |
| If only the operator was cut off from the primary, the standby raised the limit all through the failover's wait. Both sites then served, despite the witness | It bounds versions, and has no time | The wait runs from the standby's last progress, and the witness is asked after it |
| If all the primary's disks went back, the standby followed on from its own later version, and was no prefix | Its sites never forget | The standby's position must be the very version of a batch |

It named four more, from reading. Those, and what an independent test found later, led to [another fence](site-fence.md).

Nothing was found in switchovers, seeding, chunked commits, early reads, read versions that clients confirm, or rights. Of the new requests, clients may send only `FollowProgress`, which shows a tenant the whole stream's bytes but no key.

## Not checked

The fault harness and `scripts/check-promises` know nothing of sites, and the simulator's random seeds draw none: the stories in `staged/incidents/standby` have their own faults. The rules have flawed variants in the model, and mutants.
