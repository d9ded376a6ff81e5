# A review of the four rules

**As it stands.** Somebody who had written none of it read the code of [headers](store-identity.md), [histories](foundings.md), [the gate](erasing.md), [shards without a copy](shards-without-a-copy.md)
and [the test of life](signs-of-life.md), and then made an operator's mistakes on real processes. The gate erased no last copy in any run. Six things did not hold.

Each run had 6 to 13 nodes in a network namespace of its own, on loopback, and 100 to 600 rows, mostly in over 100 shards. In most, new clients wrote fresh rows throughout, and every acknowledged row was looked for afterwards.
The disks were in memory, and a "power cut" was `kill -9` of every node, so unsynced writes survived it. Each case ran once. The cores were shared, so nothing here measures time.

## What did not hold

| rule | the mistake | what happened | now |
|---|---|---|---|
| 1 | All folders are put back from a cold copy. Later a node gets its store of the undone run | 8 to 15 of 30 reads gave the undone value | [fixed](bugs/undone-run-served.md) |
| 1 | One zone is restored from snapshots of the current generation, and forced. The real machines boot | They joined the new history, so theirs could not be taken back. Of its 206 rows, 162 were set aside, and 44 were destroyed with the logs | [fixed](bugs/late-node-drops-its-commits.md) |
| 4 | `history choose`, while three machines of that history are frozen | It declared their logs lost, with no test of life | [fixed](bugs/choose-skips-test-of-life.md) |
| 1 | A second loss of the quorum, while only superseded nodes of the cluster file answer | `force-recover` said that it was not needed, and `status` advised `init` | [fixed](bugs/superseded-seeds-hide-history.md) |
| 2 | A person's folder `storage/trash` | It was erased at the next start | [fixed](bugs/operators-copy-discarded.md) |
| 1 | A node loses both identity files after the upgrade, and is given another cluster's `live` from before it, without its `owner-…` file | It took itself for upgrading, and adopted the store. That was never served, but erased | [fixed](bugs/upgraded-twice.md) |

The first five were run again on real processes, and held. The last has a story in the simulator.
A check of the promises also found that a node without identity and headers took the id of a running node from a copied label. The inquiry that refused this is back.

## What held

| about | tried |
|---|---|
| taking a history back | Four times to and fro, under writes. The same with the command killed and a power cut at each turn, and with two commands at once |
| reading out | Beside the serving history, through a power cut, with new nodes joining. Then choosing it, and choosing the other again |
| rivals | Two zones forced apart, then booted together: no commit until one was chosen, and each had its own rows |
| a partition | `force-recover` refused until the machines were named. After the healing, each acknowledged row was in the new history or in the read-out |
| a fork made by 7f152596 | Upgraded, then the dropped history booted first. It stopped, and could be chosen |
| clones | Started beside the running original: they count as its nodes, `status` says so, and both commands refuse. Readdressed while it was off, also with its addresses in their file: it went on |
| write-offs | Three owners off, written off, and back: `salvage load` gave every row. The same with the command killed, with power cuts, and with the owners returning meanwhile |
| unmounted volumes | `storage`, or the whole folder, of three owners. A power cut, a write-off, and then the volumes: every row came back |
| full disks | The logs nearly full while a shard had no copy, and a power cut: the write-off went through. The owners came back on disks without a free block, and every row was salvaged |
| misplaced folders | A ring of three swapped `storage` at the upgrade, and of whole folders after it. Six kinds of half-made copy, each then overlaid with the rest. Copies of two running nodes. Copies in `storage` under ten names. A dropped history's stores without their identities |

**Salvaging a log** was tried later, once, on ten nodes with the native engine. One log and the stores were put back from copies that lacked 100 acknowledged rows. A second log joined the `force-recover`, was killed before it ended,
and was declared lost. When all logs ran again, `status` and `salvage list` named that one, and `salvage print` gave all 100 rows from it, also after a restart, and from each of the two that had stayed out. `load` was refused, and `discard` needed `--yes`.

## Limits that the runs showed

- Three `live` folders that are swapped *before* the upgrade are adopted where they lie, and the cluster heals. Swapping them back afterwards is refused, with the owner's name.
- A `force-recover` of copied disks, with the original's addresses still in the cluster file, replaces the original. It cannot be told from the same machines at new addresses.
- `readdress` with a cluster file that names none of the new addresses succeeds, but reports after a minute that the cluster is not available.

Not tried: TLS, backups across these mistakes, disks that drop unsynced writes, and more than a few megabytes.

## The reproducers of the known bugs

Each ran unchanged against release builds of 1cbdafb0 and, after the fixes above, of 033cf5b8, with the same results. They exit with 1 while their bug is there, and with 2 if they cannot tell.
All ran once more with the native engine, at d05f20d9, with these exits. The copy with `--yes` and the replacement did not.
`two-restores.sh` printed all 2,000 rows, but no longer meets its trigger: it waits for a row, which the lock now hides until the first restore has ended.

| reproducer | exit | remark |
|---|---|---|
| `dropped_history_returns.py` | 0 | |
| `declare_lost_takes_new_founding.py` | 0 | It passes no `--yes`, so it could now pass for that reason alone. A copy that differs only by `--yes` exits with 0 too |
| `empty_storage_trims_logs.py` | 0 | |
| `frozen_owner_written_off.py` | 0 | |
| `excluded_keeper.py` | 0 | Its `force-recover --yes` now succeeds, so its check of a run without a yes has nothing left to change. That was run apart, first, and changed nothing |
| `foreign_store_served.py clone`, `live` | 0, 0 | The node refuses to start |
| `returning_disks_hide_shards.py` | 0, four times | It failed 5 runs of 13 before |
| `restore-time-offset.sh` | 0 | |
| `one-disk-five-machines.sh` | 2 | The nodes refuse to start, so `init` fails. Its replacement exits with 0. That starts the same five containers, demands the refusal of each, and demands a margin of 0 for such a cluster from 7f152596: as strict |
| `world-readable.sh` | 0 | |
| `expire-keep-months.sh` | 0 | `1m` is refused |
| `s3-endpoint-overridden.py` | 0 | |
| `two-restores.sh --overwrite` | 0 | It only prints. A wrapper runs it unchanged, and demands all 2,000 rows. The second restore was refused while the first ran, so the trigger was met |
| `outside/small.sh` | 0 | |
