# Bugs

One file for each bug that was found at 3cd6cf4 or later: how it showed, its cause, the fix, the test, the wrong guesses, and what the fix cost.
[bugs.md](../bugs.md) has the earlier ones.

| bug | what happened | now |
|---|---|---|
| [bare-store-is-not-refused](bare-store-is-not-refused.md) | A folder with only a store that cannot be opened was not refused | fixed |
| [beats-excuse-endless-turns](beats-excuse-endless-turns.md) | A sequencer whose event loop ran only for moments could keep its role | fixed |
| [blank-founder-outruns-its-volume](blank-founder-outruns-its-volume.md) | In a young cluster, a founder without its volume rebuilt the only current copy where the mount then hid it | partly fixed |
| [bounds-of-many-keys](bounds-of-many-keys.md) | In a transaction with over 1,000 bounded adds, a write with no conflict range could take a key past its bound | fixed |
| [busy-node-taken-for-dead](busy-node-taken-for-dead.md) | On overbooked cores, a node that worked on a large commit could be taken for dead. Under a CPU quota it still can | partly fixed |
| [busy-queues-slow-hot-key](busy-queues-slow-hot-key.md) | A hot key is hardly served while thousands of transactions wait for a saturated client or cluster | open |
| [choose-skips-test-of-life](choose-skips-test-of-life.md) | `history choose` and `read-out` went on without frozen logs | fixed |
| [clear-behind-unwritten-rows](clear-behind-unwritten-rows.md) | A clear of older rows did not help storage that had no room for the rows before it | fixed |
| [every-node-starved](every-node-starved.md) | Nothing commits while every node gets a processor only once in a second or two | open |
| [export-replaces-a-file](export-replaces-a-file.md) | After a failed attempt, `export` replaced a file that it had not written | fixed |
| [full-front-does-not-part](full-front-does-not-part.md) | A lone front that is nearly saturated could get no further proxy | fixed |
| [full-queue-taken-for-loss](full-queue-taken-for-loss.md) | On narrow links with short queues, large commits got a sound node taken for lossy | fixed |
| [hidden-crowd](hidden-crowd.md) | Many nodes that cannot see that they share cores may keep losing their controller | open |
| [hot-range-leaves-servers-idle](hot-range-leaves-servers-idle.md) | Some servers get far less than their share of a hot range | open |
| [late-log-drops-parts](late-log-drops-parts.md) | After a forced recovery, a returning log erased the parts of dropped commits | fixed |
| [large-commits-outrun-storage](large-commits-outrun-storage.md) | Many writers of large commits kept storage so far behind that no read was served. A sudden flood still can, and so can smaller commits if storage is slow | partly fixed |
| [largest-commit-has-no-margin](largest-commit-has-no-margin.md) | On a narrow network with overbooked cores, the largest commit could be too old on every attempt | partly fixed |
| [load-refuses-at-once](load-refuses-at-once.md) | `salvage load` was refused on a healthy cluster, because a node was replacing its store at that moment | fixed |
| [lone-map-holder-hangs-client](lone-map-holder-hangs-client.md) | A client waited for good for the only holder of the shard map that was up, if its disk hung | fixed |
| [late-part-goes-to-slow-worker](late-part-goes-to-slow-worker.md) | With two slow workers, a backup fell far behind | fixed |
| [lossy-sequencer-not-named](lossy-sequencer-not-named.md) | A machine that loses 3% of its packets can keep its roles, and is not named | fixed |
| [lossy-verdict-is-late](lossy-verdict-is-late.md) | A log that lost packets could keep its role for over five seconds | fixed |
| [moved-coordinator-is-needed](moved-coordinator-is-needed.md) | A coordinator at another address needs an operator if fewer than three stay where they were | open |
| [restart-hides-unread-parts](restart-hides-unread-parts.md) | A recovery that waited for bad blocks lost unfiled commits if the logs restarted quickly | fixed |
| [silent-spare-doubles-gap](silent-spare-doubles-gap.md) | In a large cluster, losing the sequencer with the next spare pauses commits for 600 ms | open |
| [slow-after-a-burst](slow-after-a-burst.md) | Wide transactions can settle at six times their calm latency | open |
| [rival-failovers-unnamed](rival-failovers-unnamed.md) | Without a witness, failovers at both sites can drop a commit that `was_dropped` does not name | open |
| [grown-timeout-returns-at-once](grown-timeout-returns-at-once.md) | After stalls, a second bad machine can pause commits for 3 s | open |
| [assume-gone-splits-cluster](assume-gone-splits-cluster.md) | `declare-lost --assume-gone` of a machine that is only cut off can split a cluster of three or four | a limit |
| [bad-rows-rebuild-for-ever](bad-rows-rebuild-for-ever.md) | Rows that are bad on every replica leave their nodes `REBUILDING` for ever | open |
| [client-pem-bypasses-tenants](client-pem-bypasses-tenants.md) | `client.pem` reads and writes all tenants' keys, unless every node has `--tenants-only` | a limit |
| [forgotten-wiped-node](forgotten-wiped-node.md) | A wiped node that the cluster has forgotten, and whose cluster file names only dead nodes, never joins | open |
| [growing-end-unbounded](growing-end-unbounded.md) | In a load in key order, nothing bounds what one team takes while a handoff is under way | open |
| [hostile-scenario-fails](hostile-scenario-fails.md) | On overbooked cores, 12 of the 32 floods of the scenario `hostile` left a hot key under 70% of its commits | open |
| [journal-damage-closes-store](journal-damage-closes-store.md) | A store that has lost a whole recent record of its journal serves no client | open |
| [large-commits-starve-others](large-commits-starve-others.md) | On a starved machine, Quillbox kept only 32% and 51% of its rate beside commits of 10 MB | open |
| [lost-map-or-team-unrecoverable](lost-map-or-team-unrecoverable.md) | `force-recover` cannot help once all copies of the shard map, or all four logs of a team, are lost | open |
| [memory-budget-passed](memory-budget-passed.md) | A node can take more than `--memory` | open |
| [no-certificate-revocation](no-certificate-revocation.md) | A leaked certificate of a client, an operator or a node works until it expires or the authority is changed | open |
| [no-tls-trusts-everyone](no-tls-trusts-everyone.md) | Without TLS, whoever reaches a node's port was trusted as a node, including other users of the same machine | partly fixed |
| [one-host-misses-its-tail](one-host-misses-its-tail.md) | Beyond memory, one host misses its targets for latency | open |
| [wide-transactions-stay-slow](wide-transactions-stay-slow.md) | Transactions on many contended keys do not recover from a burst | partly fixed |
| [one-certificate-many-clients](one-certificate-many-clients.md) | A plain client's certificate that is used from many hosts counts as many clients, and so gets many shares | open |
| [declared-lost-is-forgotten](declared-lost-is-forgotten.md) | A machine that was declared lost as the controller changed was expected again, and held up a salvage. If coordinators restart before the cluster can commit, it still is | partly fixed |
| [peak-not-held](peak-not-held.md) | With default settings, 120 storage machines hold 250,000 commits a second, but their backup falls behind | partly fixed |
| [power-cut-waits-for-one-machine](power-cut-waits-for-one-machine.md) | After a power cut of all machines, one absent coordinator or log keeps the cluster down until `declare-lost` | a limit |
| [promises-list-incomplete](promises-list-incomplete.md) | The list of promises lacked 95, and several had been narrowed to fit a bug | fixed |
| [lost-shards-notes-moving-owners](lost-shards-notes-moving-owners.md) | The scenario `lost-shards` could expect the loss of a shard that had just moved | fixed |
| [readdress-reports-unavailable](readdress-reports-unavailable.md) | With a cluster file that named none of the new addresses, `readdress` succeeded, but said that the cluster was unavailable | fixed |
| [resolver-ranges-ignore-cost](resolver-ranges-ignore-cost.md) | Long keys on one side can leave one resolver full and another idle for good | open |
| [salvage-revives-deleted-rows](salvage-revives-deleted-rows.md) | `salvage load` brings back rows that were deleted after their store was last written, but asks first | partly fixed |
| [exclude-locks-out-new-clients](exclude-locks-out-new-clients.md) | `exclude` called the last machines in the cluster file safe to remove | fixed |
| [dead-import-is-healthy](dead-import-is-healthy.md) | A dead import locked keys while the cluster was "Healthy" | fixed |
| [restore-of-nothing-succeeds](restore-of-nothing-succeeds.md) | A restore of a prefix that matched nothing said "Restored" | fixed |
| [salvage-loads-nothing](salvage-loads-nothing.md) | `salvage load` could succeed and load nothing of the last copy | fixed |
| [salvage-after-two-write-offs](salvage-after-two-write-offs.md) | After two write-offs of one range, loading the older store kept the newer one's values out | fixed |
| [salvage-loads-unseen-store](salvage-loads-unseen-store.md) | After two write-offs of one range, loading the older store also loaded the newer one | fixed |
| [salvage-asks-for-declared-machine](salvage-asks-for-declared-machine.md) | `salvage load` asked for a machine to be declared lost that had been declared already | fixed |
| [slow-syncs-stop-commits](slow-syncs-stop-commits.md) | With syncs of 3 s on every replica, whole seconds pass without a commit | open |
| [standby-no-witness-split](standby-no-witness-split.md) | After `failover --yes` without a witness, an old primary that runs and hears nothing goes on serving, and all that it commits is dropped | a limit |
| [standby-one-stream](standby-one-stream.md) | A standby cannot follow a primary at Quillbox's peak | open |
| [storage-restarts-every-second](storage-restarts-every-second.md) | On a full disk where each failed write undid earlier ones, storage started again every second, and no clear helped | fixed |
| [restore-refuses-earlier-cursors](restore-refuses-earlier-cursors.md) | After a restore, a cursor from before the restored moment gets `SyncAfresh`, although it could go on | open |
| [superseded-history-keeps-acking](superseded-history-keeps-acking.md) | Machines that `force-recover` did without go on acknowledging commits for as long as they are cut off from the new history | a limit |
| [superseded-history-unreadable](superseded-history-unreadable.md) | A superseded history can be left with too few logs or stores for `history read-out` and `history choose` | open |
| [survivable-counts-shared-host](survivable-counts-shared-host.md) | Virtual machines on one host or network disk count as separate machines, unless they are given one `--machine` | a limit |
| [thousand-processes-miss](thousand-processes-miss.md) | 1,000 processes on one machine did 4,200 of 5,000 saves a second, and took 71 s to restart | open |
| [undialling-proxy-causes-recovery](undialling-proxy-causes-recovery.md) | A proxy that could open no new connection caused a recovery at its first large payload | fixed |
| [upgrade-adopts-foreign-store](upgrade-adopts-foreign-store.md) | At the upgrade from protocol 9 or 10, a node takes any store without a header in its folder for its own, and could erase it | fixed |
| [upgrade-loses-rollback-witness](upgrade-loses-rollback-witness.md) | In a cluster whose recovery was ever forced, logs that go back in time during the upgrade from protocol 9 or 10 are not noticed | open |
| [upgrades-break-old-programs](upgrades-break-old-programs.md) | Some steps between releases need a full stop, or a change to programs and scripts | open |
| [versionstamps-go-back-after-force](versionstamps-go-back-after-force.md) | If the dropped history had leapt by over nine years, versionstamps after `force-recover` can be lower than dropped ones | a limit |
| [native-deletes-free-no-room](native-deletes-free-no-room.md) | On a full disk, the native engine freed nothing for rows that were deleted one by one | fixed |
| [native-flushes-fill-the-disk](native-flushes-fill-the-disk.md) | To shorten its journal, the native engine used up the disk's reserve, and then took no more writes | fixed |
| [native-store-taken-for-blank](native-store-taken-for-blank.md) | RocksDB's engine opened a small native store as an empty one | fixed |
| [native-journal-damage-hides-all-rows](native-journal-damage-hides-all-rows.md) | One flipped bit in the native engine's journal made a whole store unreadable, even in quarantine | fixed |
| [native-conversion-needs-room](native-conversion-needs-room.md) | A store without room for its conversion to the native engine did not open | fixed |
| [old-index-revives-cleared-rows](old-index-revives-cleared-rows.md) | In a store that had no room for its conversion, cleared rows could come back | fixed |
| [old-index-clear-taken-for-damage](old-index-clear-taken-for-damage.md) | In such a store, flushing a range clear stopped the store as damaged | fixed |
| [native-replay-passes-memory](native-replay-passes-memory.md) | Opening a native store could take more than its memory | fixed |
| [read-errors-stop-commits](read-errors-stop-commits.md) | A recovery waited while storage could not read its disk on nearly every machine, although the logs could write | fixed |
| [retired-generations](retired-generations.md) | The cluster state grew with each recovery, until a large cluster could not keep a controller | partly fixed |
| [set-aside-half-moved](set-aside-half-moved.md) | A power cut while a store was being set aside hid it from `salvage` | fixed |
| [small-commits-slow-hot-key](small-commits-slow-hot-key.md) | A flood of commits that are just too small to be paced slows those who share a hot key | partly fixed |
| [floods-lengthen-tenants-tails](floods-lengthen-tenants-tails.md) | Beside a flood, a quiet tenant keeps most of its commits, but not its p99 | partly fixed |
| [mounting-hides-logs](mounting-hides-logs.md) | Nodes on empty data folders became logs, whose commits the returning volumes hid | fixed |
| [balancing-never-rests](balancing-never-rests.md) | Loads that changed faster than shards moved were chased for ever | fixed |
| [forced-waits-for-retired-logs](forced-waits-for-retired-logs.md) | A forced recovery waited in silence if the stores needed a retired generation whose logs were all gone. It is now refused, and still cannot do without them | partly fixed |
| [choose-without-shard-map](choose-without-shard-map.md) | `history choose` stopped the history that served, for one that had no shard map | fixed |
| [superseded-seeds-hide-history](superseded-seeds-hide-history.md) | With only superseded seeds, `force-recover` refused a history that needed it, and `status` advised `init` | fixed |
| [wide-conflicts-starve-writers](wide-conflicts-starve-writers.md) | Blind writes of a conflict range over others' keys kept nearly all their commits from succeeding | partly fixed |
| [aborted-commits-memory](aborted-commits-memory.md) | Commits that lost a conflict took all four logs far past their memory | fixed |
| [ancient-resolves](ancient-resolves.md) | Resolving commits with an old read version starved the logs | fixed |
| [appends-memory](appends-memory.md) | One small transaction of appends took all replicas far over their memory budget | fixed |
| [appends-slow-everybody](appends-slow-everybody.md) | One client's small appends to large values, or its atomic additions, slowed all other clients | partly fixed |
| [applied-twice](applied-twice.md) | One oversized request made the other commits on its connection report "not committed" although they landed | fixed |
| [atomic-replayed-after-move](atomic-replayed-after-move.md) | After a move away and back and a restart, a replica applied atomic operations twice | fixed |
| [auto-keeps-two-proxies](auto-keeps-two-proxies.md) | On busy cores, `--proxies auto` left a second proxy that no load had called for | fixed |
| [available-while-storage-waits](available-while-storage-waits.md) | Status called the cluster available while no key could be read | fixed |
| [backup-damaged-page](backup-damaged-page.md) | One damaged page of the manifest made every version unrestorable, and could not be expired | fixed |
| [backup-late-manifest](backup-late-manifest.md) | A retried S3 write landed late, and put an older manifest back | fixed |
| [backup-status-lists-missing](backup-status-lists-missing.md) | `backup status` listed versions that had expired, or that a copy lacked | fixed |
| [backup-stop-too-soon](backup-stop-too-soon.md) | `backup stop` exited with 0 without the present, and released the hold | fixed |
| [backup-taken-by-clone](backup-taken-by-clone.md) | A copy of a cluster wrote into the original's backup, which then restored a mixture | fixed |
| [backup-wrong-clock](backup-wrong-clock.md) | One wrong clock made `expire --keep` delete new versions, and `restore --time` give old data | fixed |
| [bad-cluster-file](bad-cluster-file.md) | A bad cluster file failed the opening of a database, and not its transactions | fixed |
| [bad-sector](bad-sector.md) | A sector that answers EIO was never repaired or reported, and could stop the cluster | partly fixed |
| [balancing-onto-blank-owners](balancing-onto-blank-owners.md) | Sound shards were moved to the folders that a returning volume then hid | fixed |
| [blamed-machine-keeps-role](blamed-machine-keeps-role.md) | With as many proxies or resolvers as nodes, a machine that stopped every generation kept its role | fixed |
| [blank-reply-outruns-survey](blank-reply-outruns-survey.md) | A moved log kept a late member's place if an empty node answered at its own old address, and the last commit was dropped | fixed |
| [bypass-hides-key](bypass-hides-key.md) | `BYPASS_UNREADABLE` hid a versionstamped key | fixed |
| [byte-order-mark](byte-order-mark.md) | A cluster file with a byte order mark named another cluster | fixed |
| [catalog-memory](catalog-memory.md) | `restore`, `verify` and `expire` took memory in proportion to the backup's age | fixed |
| [client-changes-route](client-changes-route.md) | Beside starved machines a client changed its route for ever, and committed nothing | fixed |
| [client-keeps-bad-link](client-keeps-bad-link.md) | A client stayed on a lossy link to the proxy, and had no commit for over ten seconds | fixed |
| [client-status-healthy](client-status-healthy.md) | The C API said `Healthy` of a dead cluster | fixed |
| [cluster-file-corrected](cluster-file-corrected.md) | A client never read its cluster file again | fixed |
| [cold-reads-throttle-all](cold-reads-throttle-all.md) | A client that overflowed its own share of cold reads stopped the others' commits | partly fixed |
| [collector-fills-disk](collector-fills-disk.md) | One range clear made the collector fill the disk, and then it could free nothing | fixed |
| [collectors-stop-each-other](collectors-stop-each-other.md) | Stores that share a disk below its reserve can, rarely, free nothing after a small clear | fixed |
| [commit-in-doubt-hangs](commit-in-doubt-hangs.md) | A commit in doubt never ended once the cluster refused its client | fixed |
| [containers-take-no-turns](containers-take-no-turns.md) | Stores in containers that share a disk below its reserve, but no folder of it, could free nothing after a clear | fixed |
| [copied-label-erases-store](copied-label-erases-store.md) | A node that was given the label of another ran under that id, and erased its store | fixed |
| [copied-range-outlives-dropped-history](copied-range-outlives-dropped-history.md) | After a forced recovery, a replica kept dropped commits in a range that it had just copied | partly fixed |
| [copies-fill-narrow-link](copies-fill-narrow-link.md) | On a narrow network with long queues, shard moves made heartbeats late | fixed |
| [copy-of-dropped-history](copy-of-dropped-history.md) | A store that came back after a forced recovery gave a copier dropped rows, for a moment | fixed |
| [counter-read-back](counter-read-back.md) | Reading a key after each of many atomic operations was quadratic | fixed |
| [crowded-machine](crowded-machine.md) | Hundreds of nodes on few cores stay down after the load has gone, and status advised `force-recover` | fixed |
| [damaged-store-deleted](damaged-store-deleted.md) | Opening a store with a damaged MANIFEST, or without CURRENT, deleted its data | fixed |
| [dead-machine-counted](dead-machine-counted.md) | While the failure timeout has grown, `failures_survivable` counts a dead machine for several seconds | fixed |
| [declaration-covers-another-owner](declaration-covers-another-owner.md) | After `declare-lost`, a full fallback server also drops copies of shards that the lost machine never had | fixed |
| [declare-lost-frozen](declare-lost-frozen.md) | `declare-lost` took a frozen machine that held only shards, or that had been frozen for long behind a firewall | fixed |
| [declare-lost-takes-living](declare-lost-takes-living.md) | `declare-lost` took machines that answered for another founding | fixed |
| [degraded-under-a-hold](degraded-under-a-hold.md) | Under a hold, one crash of a log left status DEGRADED until the hold moved | fixed |
| [destination-erases-last-copy](destination-erases-last-copy.md) | A destination with the last copy of a shard was replaced for being away, and erased it | fixed |
| [digest-from-cache](digest-from-cache.md) | `check` missed damage on the disk under rows that were in memory | fixed |
| [discard-on-word-of-memory](discard-on-word-of-memory.md) | Rebuilding nodes discarded their old stores on the word of replicas that had the rows only in memory | fixed |
| [cleared-data-outlives-purge](cleared-data-outlives-purge.md) | Restarts, idleness and nearly full disks put off the purge of cleared values | partly fixed |
| [erase-after-witnesses-die](erase-after-witnesses-die.md) | A former owner can erase a range just after all three owners have lost it | no fix is possible |
| [third-bad-disk-in-catch-up](third-bad-disk-in-catch-up.md) | A coordinator could catch up from three bad disks that were never bad at once | fixed |
| [drain-in-one-transaction](drain-in-one-transaction.md) | Taking and clearing a range's first row, again and again, was quadratic | fixed |
| [dropped-history-returns](dropped-history-returns.md) | Machines that were only off during `force-recover` booted, and new clients read and wrote the dropped history | fixed |
| [dropped-leap-blocks-recovery](dropped-leap-blocks-recovery.md) | A stopped store whose dropped history had leapt holds up the next recovery | fixed |
| [dropped-slices-erase-older-rows](dropped-slices-erase-older-rows.md) | After a forced recovery, every replica erased the slices of a dropped batch, with the older rows in them | fixed |
| [empty-backup-looks-fresh](empty-backup-looks-fresh.md) | A backup that could restore nothing had a lag of 0, and no alert | fixed |
| [endpoint-overridden](endpoint-overridden.md) | A variable sent a backup to another store than its URL named | fixed |
| [example-stops-at-large-commit](example-stops-at-large-commit.md) | The example `search_index` ended at one large commit or one long key, and again at each restart | fixed |
| [exclude-ignores-holds](exclude-ignores-holds.md) | "Safe to remove" was said of the only copies of held commits, and a feed whose logs were gone hung | fixed |
| [exclude-never-ends](exclude-never-ends.md) | `exclude` waited for ever for a machine whose replacement had its address | fixed |
| [expire-after-leap](expire-after-leap.md) | After a wrong clock and a leap of the versions, `expire --keep` could delete what it was asked to keep | fixed |
| [expire-between-workers](expire-between-workers.md) | An `expire` between two backup workers could leave nothing to restore | fixed |
| [expire-deletes-others](expire-deletes-others.md) | `expire` deleted files that were not its own, and a backup nested in its place | fixed |
| [failed-disk-blocks-recovery](failed-disk-blocks-recovery.md) | After a power cut, one failed disk failed every recovery, and `declare-lost` did not help | fixed |
| [false-payloads-memory](false-payloads-memory.md) | Without TLS, frames that passed for payloads could take 512 MiB of a node | fixed |
| [feed-from-the-future](feed-from-the-future.md) | A feed from a saved version of an earlier cluster skipped commits in silence | fixed |
| [feed-places](feed-places.md) | One connection could take all feeds and holds, and feeds with holds deadlocked at the limit | fixed |
| [feed-position-reached-again](feed-position-reached-again.md) | A feed accepts another cluster's version, if its own versions are just passing that number | partly fixed |
| [feeds-cause-recoveries](feeds-cause-recoveries.md) | Change feeds that caught up made nodes hang up on each other | fixed |
| [feeds-fill-narrow-link](feeds-fill-narrow-link.md) | On a very narrow network, a change feed that catches up fills the links | fixed |
| [flush-behind-failed-compaction](flush-behind-failed-compaction.md) | A store with no room for a compaction could flush only while that had filled the disk, so no clear reached it | fixed |
| [force-recover-refuses](force-recover-refuses.md) | `force-recover` refused with three logs gone, or while one owner was up with a useless store | fixed |
| [force-recover-unconfirmed](force-recover-unconfirmed.md) | `force-recover` and `declare-lost` changed the cluster with neither `--yes` nor a terminal | fixed |
| [foreign-authority](foreign-authority.md) | `certificates` with one's own authority wrote files that did not verify | fixed |
| [foreign-log-counted](foreign-log-counted.md) | Another cluster's log segments stopped every recovery, or were erased | fixed |
| [fork-child-aborts](fork-child-aborts.md) | A child of `fork()` that destroyed or reset the handles that it had inherited could abort or hang | fixed |
| [forced-end-has-no-batch](forced-end-has-no-batch.md) | After a forced recovery that ended just where the stores were, they all waited for ever | fixed |
| [forced-past-lost-chunks](forced-past-lost-chunks.md) | A forced recovery kept a commit whose first chunks no log had, and no store could pass it | partly fixed |
| [undone-run-served](undone-run-served.md) | After all disks were put back from copies, a store of the undone run was served | fixed |
| [foreign-store-served](foreign-store-served.md) | Another cluster's folder `storage`, put beside a node's identity, was served as the node's own | fixed |
| [fork-child-waits](fork-child-waits.md) | A child of `fork()` that used the C API waited for ever | fixed |
| [fork-shares-event-loop](fork-shares-event-loop.md) | Children that were forked before `fdb_run_network` took each other's events, and could crash | fixed |
| [frozen-owner-written-off](frozen-owner-written-off.md) | `force-recover` wrote off the last copy of a shard, on a frozen node | fixed |
| [full-disk-keeps-garbage](full-disk-keeps-garbage.md) | A node whose disk was almost at its last block kept spare log segments, and collected no garbage | fixed |
| [reused-file-keeps-blocks](reused-file-keeps-blocks.md) | On a full disk, a growing value file kept the blocks of the dead file that it was made from | fixed |
| [full-disks-keep-shards](full-disks-keep-shards.md) | Shards never left full disks: not for new nodes, from a full zone, or from fallback servers | fixed |
| [grown-timeout](grown-timeout.md) | After machines had stalled in turn, one flapping machine stopped commits, and status said healthy | fixed |
| [guessed-id-erases-store](guessed-id-erases-store.md) | A node that had lost its identity could still erase a last copy, under a wrong id or a new one | fixed |
| [half-built-index-answers](half-built-index-answers.md) | A query on an index that was still being built gave too few records | fixed |
| [health-flood](health-flood.md) | Anybody could take half of a node's event loop through `/health` | fixed |
| [healthy-while-starved](healthy-while-starved.md) | Status said healthy while starved machines committed nothing | fixed |
| [held-logs-not-copied](held-logs-not-copied.md) | Held commits were not copied again when their logs were lost, so status stayed DEGRADED until the hold moved | partly fixed |
| [hidden-proxy](hidden-proxy.md) | A log with any problem hid an unreachable proxy, for up to 48 s | fixed |
| [history-goes-back](history-goes-back.md) | After `force-recover`, versions were used again: the backup spliced two histories, feeds skipped, and nodes crashed in turn | partly fixed |
| [holds-stop-trim](holds-stop-trim.md) | A client could stop the trim point, and its holds were never broken | fixed |
| [holed-shard-blocks-repairs](holed-shard-blocks-repairs.md) | Whole shards were neither repaired nor moved while an earlier shard of their team had no whole copy | fixed |
| [hot-keys-at-two-resolvers](hot-keys-at-two-resolvers.md) | Transactions over hot keys at two resolvers hardly committed, and held up all others there | partly fixed |
| [idempotency-ignored](idempotency-ignored.md) | With `AUTOMATIC_IDEMPOTENCY`, the retry loop could still apply a commit twice | fixed |
| [idle-logs-read](idle-logs-read.md) | Logs read twice as much from the disk as they checked | fixed |
| [idle-versions-lag](idle-versions-lag.md) | With a short window, an idle cluster's versions fell behind the clock, and holds were broken late | fixed |
| [import-erases-source](import-erases-source.md) | `import --overwrite` could erase its own source | fixed |
| [index-stale-after-change](index-stale-after-change.md) | After an index was added or changed, later saves and deletes left it wrong | partly fixed |
| [index-stale-after-two-saves](index-stale-after-two-saves.md) | Two saves of one record at once committed a stale index entry | fixed |
| [inventory-outlives-restart](inventory-outlives-restart.md) | For a second after a restart without its store, a server still counted as a copy | fixed |
| [keep-six-minutes](keep-six-minutes.md) | `backup expire --keep 6m` kept six minutes, and asked nothing | fixed |
| [keeper-safe-before-set-aside](keeper-safe-before-set-aside.md) | A running machine was called safe to remove just before it set written-off rows aside | fixed |
| [key-given-up-by-both](key-given-up-by-both.md) | Two replicas whose reads came and went each gave a key up because the other had just read it | fixed |
| [large-commit-narrow-network](large-commit-narrow-network.md) | On links of 100 Mbit/s, one commit of 9.5 MB causes recoveries for as long as it is retried | fixed |
| [large-commit-slow-proxy](large-commit-slow-proxy.md) | A proxy whose own links trickled kept its role, and served no commit of megabytes | partly fixed |
| [large-commits-wait-for-room](large-commits-wait-for-room.md) | A large commit waited for the room that other clients' slow proxies had, and was refused | partly fixed |
| [large-sectors](large-sectors.md) | Sectors over 4 KiB stopped the cluster | fixed |
| [large-tail](large-tail.md) | A recovery with a large tail failed for ever, with every node up | fixed |
| [last-copy-given-up](last-copy-given-up.md) | The last copy of a key was given up if its disk refused to read it for ten minutes while an atomic operation waited | fixed |
| [last-copy-in-second-quarantine](last-copy-in-second-quarantine.md) | A fresh store with the last readable copy of some rows was quarantined, and not served | fixed |
| [last-copy-in-unknown-folder](last-copy-in-unknown-folder.md) | Neither `status` nor `force-recover` named a headerless store that had the last copy | fixed |
| [late-node-drops-its-commits](late-node-drops-its-commits.md) | After a recovery forced from old snapshots, the real machines joined it, and their later commits could not be taken back | fixed |
| [layer-call-overtaken](layer-call-overtaken.md) | A commit or a retry that overtook a save or a pop left a stale index entry, or an item to be popped again | fixed |
| [leap-breaks-holds](leap-breaks-holds.md) | An import or a restore broke every hold at once, and gave a backup a gap | fixed |
| [leftover-files](leftover-files.md) | A folder whose identity is damaged is adopted by any cluster | fixed |
| [leftover-store](leftover-store.md) | A node took an earlier founding's store into a new one, which then never started | fixed |
| [load-passes-reserve](load-passes-reserve.md) | Admitted commits filled the disk, and clearing everything then freed nothing | fixed |
| [log-copies-narrow-link](log-copies-narrow-link.md) | On a narrow network, copying a retired log caused recoveries, or never ended | fixed |
| [log-damage-forgotten](log-damage-forgotten.md) | A log that restarted counted as a copy of held commits that it had found damaged | fixed |
| [logs-follow-free-space](logs-follow-free-space.md) | While free space hovered at the reserve, logs moved to and fro, in a recovery each time | fixed |
| [logs-keep-what-they-read](logs-keep-what-they-read.md) | A log kept large batches that it had read back, beyond its memory budget | fixed |
| [lone-client-paced](lone-client-paced.md) | One request of a node had the only client's larger commits paced for two seconds | fixed |
| [long-bounds-swell-map](long-bounds-swell-map.md) | With long keys and terabytes of data, the shard map grew too large to read or keep | fixed |
| [long-keys-memory](long-keys-memory.md) | With long keys, memory grew with the data, even after a restart | fixed |
| [long-queues-delay-heartbeats](long-queues-delay-heartbeats.md) | On a narrow network with long queues, a commit of megabytes could cause a needless recovery | partly fixed |
| [lost-coordinator-hides-advice](lost-coordinator-hides-advice.md) | A coordinator that was back after it was declared lost kept `status` from naming a missing one | fixed |
| [manifest-grows](manifest-grows.md) | RocksDB's MANIFEST grew with uptime, and so did the next start | fixed |
| [many-adds-to-few-keys](many-adds-to-few-keys.md) | 250,000 adds to 50 keys were too many for a commit | fixed |
| [mapped-byte-limit](mapped-byte-limit.md) | A mapped range's records did not count against its byte limit | fixed |
| [mapped-range-tuples](mapped-range-tuples.md) | A stored value killed the application that read it by a mapped range, and the id 2^64 - 1 was missed | fixed |
| [metadata-version-value](metadata-version-value.md) | A client could put 100 kB of its own in `\xff/metadataVersion` | fixed |
| [mirrored-certificate](mirrored-certificate.md) | One certificate could pass for two clients | fixed |
| [missed-declaration](missed-declaration.md) | If one coordinator missed a `declare-lost`, a small cluster never elected a controller again. And each restart forgot one | partly fixed |
| [missing-certificate](missing-certificate.md) | A node whose certificate was missing served in plain text, and said nothing | fixed |
| [moved-coordinator-waits](moved-coordinator-waits.md) | A coordinator that comes back from a power cut at another address needed an operator | partly fixed |
| [moved-log-beside-blank-one](moved-log-beside-blank-one.md) | A log that had moved took the place of an erased one, and its own was waited for | fixed |
| [moved-log-displaces-neighbour](moved-log-displaces-neighbour.md) | A moved log that could not have its own place took that of a late one on its machine, and the last commit was dropped | partly fixed |
| [moved-log-displaces-teammate](moved-log-displaces-teammate.md) | A log that had moved to a teammate's machine took its place, and the last commit was dropped | fixed |
| [no-ca-certificates](no-ca-certificates.md) | The container could not use S3 | fixed |
| [node-without-zone](node-without-zone.md) | A node without `--zone` counted as outside its own machine's zone | fixed |
| [old-client-hangs](old-client-hangs.md) | A client that was too old waited in silence during a rolling upgrade | fixed |
| [old-log-believed](old-log-believed.md) | A forced recovery dropped commits that a log of 3cd6cf4 only could not read for a while | fixed |
| [old-manifest-cut-short](old-manifest-cut-short.md) | A store of 3cd6cf4 whose MANIFEST is cut short has its later files deleted | partly fixed |
| [old-nodes-counted](old-nodes-counted.md) | Status counted damaged logs and bad disks while every coordinator still ran 3cd6cf4 | fixed |
| [oldest-claims-keep-hot-key](oldest-claims-keep-hot-key.md) | A client whose claims all said that they were the oldest kept a hot key from others | partly fixed |
| [one-disk-five-machines](one-disk-five-machines.md) | Containers on one kernel and one disk counted as separate machines | fixed |
| [only-copy-safe-to-remove](only-copy-safe-to-remove.md) | `exclude` called the only copy of a shard safe to remove, and `force-recover` would not give it back | fixed |
| [operators-copy-discarded](operators-copy-discarded.md) | A copy of a quarantined store, made beside it, was deleted with it | fixed |
| [order-too-large](order-too-large.md) | With seven resolvers, one legal transaction caused a recovery at every attempt | fixed |
| [other-teams-are-no-spares](other-teams-are-no-spares.md) | Held commits were not copied again if every other node was a log of another team | fixed |
| [outage-taken-for-wrong-clock](outage-taken-for-wrong-clock.md) | `restore --time` gave other data for a time in an outage, if a wrong clock had shown that time too | fixed |
| [passing-read-error-loses-keys](passing-read-error-loses-keys.md) | Seconds of read errors on all three replicas lost a key for good | fixed |
| [payloads-overflow-logs](payloads-overflow-logs.md) | Large commits through many proxies at once caused recoveries | fixed |
| [payloads-pass-budget](payloads-pass-budget.md) | Logs and the sequencer held what all proxies had in flight, beyond their memory budget | partly fixed |
| [power-cut-breaks-holds](power-cut-breaks-holds.md) | A power cut broke holds in a cluster that had made many batches in its life | fixed |
| [push-then-pop](push-then-pop.md) | A transaction that had pushed could not pop the older items | fixed |
| [queue-pops-one-item](queue-pops-one-item.md) | Pops at once in one transaction all took the same item | fixed |
| [range-tombstones](range-tombstones.md) | Small range clears took every replica far past its memory budget, and held its thread | fixed |
| [read-lock-aware-commits](read-lock-aware-commits.md) | A transaction that an option made read-only committed its writes | fixed |
| [readdress-misses-retired](readdress-misses-retired.md) | `readdress` said that nothing was lost, and no key could be read | fixed |
| [readdress-refuses](readdress-refuses.md) | A log that moved in a power cut, or swapped addresses, left the cluster down with every command refusing | fixed |
| [ready-is-wrong](ready-is-wrong.md) | `/ready` succeeded on a server that was stuck, and any client could make it fail | fixed |
| [record-many-entries](record-many-entries.md) | A record with 70,000 index entries could never be replaced | fixed |
| [recovery-burst](recovery-burst.md) | 327 recoveries in a second | fixed |
| [recovery-outruns-stores](recovery-outruns-stores.md) | With all logs put back in time, a new controller recovered before the stores could object | fixed |
| [refused-node-leaves-label](refused-node-leaves-label.md) | A node that was refused for its release first made an empty file in the folder | fixed |
| [reindex-cursor-carried](reindex-cursor-carried.md) | A `reindex` that another release went on with left stale index entries | fixed |
| [relay-cannot-dial](relay-cannot-dial.md) | No new client could commit through a proxy that took no new connections | fixed |
| [reopened-quarantine-denied](reopened-quarantine-denied.md) | A node denied having the rows of a quarantined store that it was opening again | fixed |
| [resolver-memory](resolver-memory.md) | Conflict ranges took a resolver to 3.1 GiB of 2 | fixed |
| [restore-aborts-restore](restore-aborts-restore.md) | `restore --overwrite` of one prefix ended another's restore, and left its keys half written | fixed |
| [restore-audit-rereads-log](restore-audit-rereads-log.md) | A restore that is interrupted after gigabytes of log begins again, or checks for very long | fixed |
| [restore-drops-time-zone](restore-drops-time-zone.md) | `restore --time` dropped a zone that followed a fraction of a second | fixed |
| [restore-resumes-stale](restore-resumes-stale.md) | A restore resumed over keys that had changed since, and succeeded with rows missing | fixed |
| [restore-rewinds-change-log](restore-rewinds-change-log.md) | After a restore, a device that had synced further never heard of the restored records | fixed |
| [restore-time-resume](restore-time-resume.md) | An interrupted `restore --time` did not resume while the backup ran | fixed |
| [restore-time-too-early](restore-time-too-early.md) | `restore --time` was early by the length of an outage | fixed |
| [restore-into-moving-shard](restore-into-moving-shard.md) | A shard that moved during a restore of all keys could lose its copies | fixed |
| [restore-receipt-outlasts-rows](restore-receipt-outlasts-rows.md) | A lagging replica that lost a restored shard and got it back could lack its rows | fixed |
| [restore-keeps-stale-store](restore-keeps-stale-store.md) | A restore hung once its folder had been mounted anew | fixed |
| [restore-ignores-write-off](restore-ignores-write-off.md) | A restore reported success although some of its rows had been written off | fixed |
| [s3-blip-ends-restore](s3-blip-ends-restore.md) | A second of trouble in S3 ended a restore | fixed |
| [manifest-every-second](manifest-every-second.md) | A backup rewrote one object every second, and sent no checksums for Object Lock | fixed |
| [worker-needs-delete](worker-needs-delete.md) | Without the right to delete, a backup restarted every second | fixed |
| [profiles-and-regions](profiles-and-regions.md) | `~/.aws` was not read, and a bucket's region was assumed | fixed |
| [s3-token-in-status](s3-token-in-status.md) | Clients could read the nodes' S3 session token in an error's text | fixed |
| [searches-read-large-commits](searches-read-large-commits.md) | Beside large commits, a commit in doubt took so long to resolve that its outcome was forgotten | partly fixed |
| [second-quarantine-not-served](second-quarantine-not-served.md) | Read errors that passed put shards out of service for good, if those had come to nodes that were rebuilding | fixed |
| [second-stores-not-repaired](second-stores-not-repaired.md) | Rebuilding nodes whose fresh stores all have bad blocks did not repair each other | fixed |
| [shard-map-too-long](shard-map-too-long.md) | At 40 TB, size estimates, split points and boundary keys failed at every retry | fixed |
| [shell-quoted-keyword](shell-quoted-keyword.md) | The shell took a quoted key for a keyword | fixed |
| [slow-disk-counted-late](slow-disk-counted-late.md) | Status counted on a disk for over eight seconds after it had begun to crawl | fixed |
| [slow-names](slow-names.md) | A name that took over 2 s to resolve could never be dialled, and stuck look-ups hung the log | fixed |
| [slow-pages-retried](slow-pages-retried.md) | A resumed restore or a snapshot retried for ever a page that it could not read in time | fixed |
| [slow-resolver-loop](slow-resolver-loop.md) | A resolver that was only behind was replaced again and again, and so were logs behind full links | fixed |
| [small-clear-frees-nothing](small-clear-frees-nothing.md) | On a full disk, clearing under a sixth of the data freed nothing | fixed |
| [small-commits-wait-for-large](small-commits-wait-for-large.md) | On a narrow network, a commit of megabytes could hold small commits up for over two seconds | fixed |
| [sockets-linger](sockets-linger.md) | A destroyed database kept its sockets for half a minute | fixed |
| [sound-log-blamed](sound-log-blamed.md) | A sequencer that loses packets can have a sound log replaced first | fixed |
| [stamp-ready-with-commit](stamp-ready-with-commit.md) | A versionstamp was not ready when its commit was | fixed |
| [status-at-version-9](status-at-version-9.md) | Until the upgrade from 3cd6cf4 is finalized, status can forget a dead node, and count too many copies | fixed |
| [status-forgets-nodes](status-forgets-nodes.md) | Status said healthy with a dead node, and allowed `finalize`. It also kept nodes that were gone | fixed |
| [stop-fails-late](stop-fails-late.md) | `backup stop` with a client's certificate waited for the snapshot before it refused | fixed |
| [stopping-node-counted](stopping-node-counted.md) | Status counted on a node that had said that it was stopping | fixed |
| [stranger-handshake](stranger-handshake.md) | With no certificate, one handshake took a thread for 20 s, and unfinished ones took 140 MiB | fixed |
| [strangers-take-descriptors](strangers-take-descriptors.md) | Under a low limit on descriptors, strangers stopped all commits | fixed |
| [survivable-counts-bad-disks](survivable-counts-bad-disks.md) | `failures_survivable` and `vital_zones` counted machines whose disks hang, crawl or are full | fixed |
| [survivable-counts-bad-logs](survivable-counts-bad-logs.md) | Status counted a log with a dead disk or known damage as a copy | fixed |
| [team-shrinks](team-shrinks.md) | More resolvers silently took a team's fourth log | fixed |
| [thinning-stalls-storage](thinning-stalls-storage.md) | At half a terabyte, thinning the sample of keys held the thread for over half a second | fixed |
| [torn-manifest](torn-manifest.md) | A power cut during a flush could leave a store that did not open | partly fixed |
| [trickling-controller](trickling-controller.md) | A recovery waited behind the payloads of the controller's own node, if its links trickled | partly fixed |
| [trickling-sequencer](trickling-sequencer.md) | A sequencer whose links only trickled kept its role, since its complaints waited behind its payloads | fixed |
| [trim-point-set-back](trim-point-set-back.md) | After a power cut under a hold, status took trimmed batches for lost ones, and lost copies were not made up | fixed |
| [trim-starts-over](trim-starts-over.md) | The logs are never trimmed while the distributor is replaced more often than every 30 s | fixed |
| [trimmed-past-only-copies](trimmed-past-only-copies.md) | The logs were trimmed past a shard's only stores, while its owners ran without them | fixed |
| [turn-idles-hot-key](turn-idles-hot-key.md) | A client's claims of two keys kept a hot key from everybody, at no charge | fixed |
| [turn-over-any-range](turn-over-any-range.md) | Three requests a second kept any range from everybody | fixed |
| [turns-slow-blind-writes](turns-slow-blind-writes.md) | Endless turns at a key cost its blind writers nearly two thirds of their commits | fixed |
| [unassigned-last-copy-erased](unassigned-last-copy-erased.md) | A node erased the last copy of a shard that the map did not give it, after a forced recovery or a long absence | fixed |
| [undialled-controller](undialled-controller.md) | A controller that took no new connections kept leading, and beside a hung disk nothing committed | fixed |
| [unknown-engine-layout](unknown-engine-layout.md) | A store of an unknown layout did not stop the node | fixed |
| [unmounted-folder-takes-files](unmounted-folder-takes-files.md) | A backup listed files that had gone under the mount point, while its folder was unmounted for a moment | fixed |
| [unopened-store-gets-new-id](unopened-store-gets-new-id.md) | Beside removed identity files, a store that could not be opened was deleted at once | fixed |
| [unread-batch-passes-for-same](unread-batch-passes-for-same.md) | A store took a dropped history for the present one if no log could give its own batch | fixed |
| [unread-identity-erases-store](unread-identity-erases-store.md) | A node that could not read its identity at its start erased its store, even the last copy | fixed |
| [unread-log-damage](unread-log-damage.md) | Status counted a log whose damage nobody had read | fixed, as far as it can be |
| [unread-segment-reused](unread-segment-reused.md) | A log wrote over blocks that it could not read at its start, and that held the last copy of commits | fixed |
| [unread-tail-dropped](unread-tail-dropped.md) | A recovery dropped the last commits if three logs were blank or could not read them at their start | fixed |
| [unreadable-key-stops-replicas](unreadable-key-stops-replicas.md) | If no replica could ever read a key that was added to, they stopped serving their other keys too | partly fixed |
| [until-leaves-hold](until-leaves-hold.md) | `changes --until --hold` did not move the hold, so a periodic reader lost changes | fixed |
| [upgraded-twice](upgraded-twice.md) | An upgraded node that lost its identity adopted a foreign store without a header, and erased it | fixed |
| [vital-zones-empty](vital-zones-empty.md) | Without a controller, `vital_zones` said that any zone could be lost | fixed |
| [wait-gives-up](wait-gives-up.md) | `status --wait` could fail, or print DEGRADED, after its wait had succeeded | fixed |
| [waiting-reads-hold-answers](waiting-reads-hold-answers.md) | Thousands of cold reads of large values took a node far past its memory | fixed |
| [watch-herd](watch-herd.md) | Many watches of one large value became polling | fixed |
| [watch-limit-after-cancel](watch-limit-after-cancel.md) | A cancelled watch still counted against the limit | fixed |
| [watches-starve-gets](watches-starve-gets.md) | 300,000 watches held up their own client's reads for seconds | fixed |
| [world-readable](world-readable.md) | Any local user could read logs, stores and folder backups | fixed |
| [write-off-clears-kept-copy](write-off-clears-kept-copy.md) | `force-recover` cleared a lost shard although a former owner had kept it | fixed |
| [write-off-drops-commits](write-off-drops-commits.md) | Commits during a write-off were in feeds and backups, and not in the cluster | fixed |
| [write-off-advice-stops-cluster](write-off-advice-stops-cluster.md) | `force-recover` advised stopping a node that the cluster needed | fixed |
| [write-off-misses-middle](write-off-misses-middle.md) | A write-off erased rows that were served between the holes of a shard | fixed |
| [write-off-of-healthy-shards](write-off-of-healthy-shards.md) | `force-recover` erased shards whose copies came back while it asked, and could leave them dead | fixed |
| [written-off-shard-cleared-twice](written-off-shard-cleared-twice.md) | The new owner of a written-off shard cleared it again if its store was damaged before there were other copies | fixed |
| [wrong-machine-blamed](wrong-machine-blamed.md) | A sound machine was blamed for a link, and lost its roles by a needless recovery | fixed |
| [zone-forgotten](zone-forgotten.md) | A new controller does not know a machine's zone while the node that names it is down | fixed |
| [check-misses-journal-damage](check-misses-journal-damage.md) | `check` passed each of three stores with a damaged journal, and after a restart no row could be read | fixed |
| [declaration-known-to-one](declaration-known-to-one.md) | Of three machines that were all up, none became controller, for good | fixed |
| [dev-drops-tls](dev-drops-tls.md) | `dev` without `--tls`, on a folder that was made with it, silently opened the data to all | fixed |
| [dropped-selector-denies-commit](dropped-selector-denies-commit.md) | A tenant that dropped the future of a `get_key` had its commit denied | fixed |
| [empty-prefix-grants-all](empty-prefix-grants-all.md) | `tenant set --write ''`, as from an unset variable, granted every key | fixed |
| [ended-snapshot-handed-out](ended-snapshot-handed-out.md) | `create_snapshot` could return a snapshot that had already ended, with a life of a day in its record | fixed |
| [exclude-forgets-snapshot](exclude-forgets-snapshot.md) | A restart made a machine with a snapshot safe to remove | fixed |
| [large-write-blocks-collector](large-write-blocks-collector.md) | A clear could leave a full disk full | fixed |
| [log-level-silences-node](log-level-silences-node.md) | `LEDGERLINE_LOG=warning` turned the log off | fixed |
| [new-owner-reads-prefix-past](new-owner-reads-prefix-past.md) | A prefix's new owner could read what the earlier one had cleared, by a feed, a snapshot or an old read version | fixed |
| [pause-makes-keeper-safe](pause-makes-keeper-safe.md) | A pause of seconds made a machine with the only copy of some rows safe to remove | fixed |
| [ready-without-its-shards](ready-without-its-shards.md) | `/ready` succeeded while a node was still copying the shards that it had lost | fixed |
| [revoked-name-revives-certificates](revoked-name-revives-certificates.md) | Setting a revoked name again revived all its certificates, leaked ones too | fixed |
| [forced-clone-supersedes-original](forced-clone-supersedes-original.md) | `force-recover` on copied disks stopped the original, if the cluster file still had its addresses | fixed |
| [force-recover-undoes-revocation](force-recover-undoes-revocation.md) | A forced recovery that dropped a revocation gave the tenant its rights back | fixed |
| [backup-url-readable](backup-url-readable.md) | Any plain client can read the backup's URL, and that could hold credentials | fixed |
| [metrics-port-open](metrics-port-open.md) | The metrics port showed each tenant's name, hosts, traffic and size to anyone | fixed |
| [tenant-takes-all-holds](tenant-takes-all-holds.md) | One tenant could take all 256 holds and all six unnamed snapshots | fixed |
| [tenant-limits-leak](tenant-limits-leak.md) | A tenant's open feed passed its `--rate`, and the debt stopped its transactions | fixed |
| [tenant-side-channels](tenant-side-channels.md) | A tenant can tell how busy the cluster is | a limit |
| [revoked-rights-outlive-cut-off](revoked-rights-outlive-cut-off.md) | A node that was cut off went on serving a revoked tenant | fixed |
| [salvage-list-misses-stores](salvage-list-misses-stores.md) | Without a controller, `salvage list` said that no store was set aside | fixed |
| [selector-denied-after-tenant-set](selector-denied-after-tenant-set.md) | After `tenant set`, a running client's selector within its rights was denied | fixed |
| [slow-links-keep-roles](slow-links-keep-roles.md) | A machine whose links all took 0.6 s each way kept its roles while the failure timeout was long, and a transaction took over ten seconds | fixed |
| [status-counts-conflicts-as-commits](status-counts-conflicts-as-commits.md) | `status` showed 170 commits a second for 16 | fixed |
| [survivable-ignores-unread-damage](survivable-ignores-unread-damage.md) | A damaged store counted as a copy until somebody read the bad block | fixed |
| [tenant-map-has-holes](tenant-map-has-holes.md) | While a tenant's rights changed, its list of shards could have a hole or an overlap, so an estimate left a part out | fixed |
| [tenant-status-false](tenant-status-false.md) | `status` told a tenant `DEGRADED` on a healthy cluster | fixed |
| [unsaved-snapshot-listed](unsaved-snapshot-listed.md) | A snapshot that no node could save was listed on three | fixed |
| [check-compares-replica-with-itself](check-compares-replica-with-itself.md) | `check` passed a damaged replica | fixed |
| [client-confirms-with-two-logs](client-confirms-with-two-logs.md) | A busy client with a stale record read stale data | fixed |
| [empty-coordinator-hears-one-twice](empty-coordinator-hears-one-twice.md) | A coordinator with an empty disk voted after hearing only two others | fixed |
| [forked-workers-lose-commits](forked-workers-lose-commits.md) | Workers that a Rust program had forked drew the same commit ids, so one was told that its commit had succeeded when only a sibling's had | fixed |
| [log-aborts-on-other-teams-batch](log-aborts-on-other-teams-batch.md) | A log that was sent another team's batch aborted its process | fixed |
| [one-log-acknowledges-twice](one-log-acknowledges-twice.md) | A commit was acknowledged with two copies, and lost | fixed |
| [one-log-is-sealed-twice](one-log-is-sealed-twice.md) | One log's seal counted for two, so two generations committed | fixed |
| [one-node-votes-twice](one-node-votes-twice.md) | One coordinator's vote counted for two, so both sides of a partition committed | fixed |
| [other-node-confirms-revocation](other-node-confirms-revocation.md) | A revocation was confirmed while the tenant could still read | fixed |
| [proxy-confirms-with-two-logs](proxy-confirms-with-two-logs.md) | A deposed proxy gave stale read versions | fixed |
| [running-machine-declared-lost](running-machine-declared-lost.md) | The test of life called a running machine stopped | fixed |
| [store-erased-on-one-witness](store-erased-on-one-witness.md) | A quarantined store with a row's last good copy was erased on one node's word | fixed |
| [swapped-addresses-stop-recovery](swapped-addresses-stop-recovery.md) | Commits did not resume after nodes came back with each other's IP addresses | fixed |
| [firewall-passes-for-stopped](firewall-passes-for-stopped.md) | A firewall's refusal made a running machine pass for stopped, so `force-recover` dropped its commits | fixed |
| [backup-has-half-restored-keys](backup-has-half-restored-keys.md) | A backup that ran during a restore offered the versions in between, and restoring one gave rows that no application could have read | fixed |
| [backup-restores-half-seeded](backup-restores-half-seeded.md) | A backup that was resumed at a site which had been seeded listed versions from the seeding, with half a transaction | fixed |
| [backup-start-resets-options](backup-start-resets-options.md) | Changing one option of a backup put the others back to their defaults | fixed |
| [bad-listing-erases-backup](bad-listing-erases-backup.md) | One empty listing of `manifests/` made the leader begin afresh and delete the only manifest, while `status` and `verify` saw nothing wrong | fixed |
| [damaged-parquet-panics](damaged-parquet-panics.md) | One flipped bit made an import panic, before it wrote anything | fixed |
| [detach-sets-off-old-restore](detach-sets-off-old-restore.md) | A restore whose cluster got a standby while it verified waited unseen, and erased live data at a later `detach` | fixed |
| [expire-breaks-running-restore](expire-breaks-running-restore.md) | An expiry deleted the snapshot of an unfinished restore, whose keys stayed cleared and locked | fixed |
| [export-outlives-its-snapshot](export-outlives-its-snapshot.md) | An export that ran for longer than `--keep` lost its snapshot | fixed |
| [export-resumes-other-range](export-resumes-other-range.md) | An export of all keys went on with an interrupted one of a prefix, and succeeded with that prefix | fixed |
| [export-trusts-cut-part](export-trusts-cut-part.md) | A resumed export certified a part that had lost rows meanwhile | fixed |
| [gateway-404-cuts-restore](gateway-404-cuts-restore.md) | A gateway that answered 404 for three seconds cut a restore short, with its keys locked | fixed |
| [import-keeps-metadata-version](import-keeps-metadata-version.md) | Clients kept a stale schema after an import, and after `restore --abandon` | fixed |
| [import-overwrites-acknowledged-write](import-overwrites-acknowledged-write.md) | An import had none of a restore's guards | fixed |
| [interrupted-restore-omits-tenants](interrupted-restore-omits-tenants.md) | A restore of all keys whose command had died ended without the tenants | fixed |
| [into-prefix-never-ends](into-prefix-never-ends.md) | A restore of small rows under a long prefix retried an oversized transaction for ever | fixed |
| [profile-secret-cut-short](profile-secret-cut-short.md) | A secret key in an AWS profile ended at `#` or `;` | fixed |
| [redirect-passes-for-write](redirect-passes-for-write.md) | A write that a gateway answered with 303 counted as stored | fixed |
| [rerun-restores-twice](rerun-restores-twice.md) | If a restore had finished without its command, running the command again, as the guide says, restored anew and erased later commits | fixed |
| [restore-aborts-node-without-descriptors](restore-aborts-node-without-descriptors.md) | A node that was out of file descriptors aborted when it first opened a backup's store | fixed |
| [restore-time-wrong-clock](restore-time-wrong-clock.md) | One slow clock of five made `restore --time` restore a moment after the mistake that it was to undo | fixed |
| [resumed-backup-ends-empty](resumed-backup-ends-empty.md) | A backup that was resumed after a restore of all keys ended just after that restore's clear, so its newest version had no rows | fixed |
| [resumed-backup-has-no-hold](resumed-backup-has-no-hold.md) | A backup that was resumed while its store was down got a gap after 30 seconds | fixed |
| [saved-export-called-damaged](saved-export-called-damaged.md) | An export with a byte-order mark or a blank line was called damaged | fixed |
| [slow-leader-restores-late](slow-leader-restores-late.md) | With all clocks right, a restore by time had a commit from 0.2 s later, if the leader's requests were slow and the sequencer had hung once | fixed |
| [slow-upload-never-ends](slow-upload-never-ends.md) | On a link of under 140 kB/s, no snapshot ever completed | fixed |
| [snapshot-rate-help-differs](snapshot-rate-help-differs.md) | `backup start --help` said that a snapshot is paced for half a day | fixed |
| [standby-with-backup-cannot-reattach](standby-with-backup-cannot-reattach.md) | `attach` wanted the backup stopped, which a standby that gets no batches cannot commit | fixed |
| [verify-skips-tenants](verify-skips-tenants.md) | `verify` passed a backup whose table of tenants was damaged | fixed |
| [anyhow-body-is-not-retried](anyhow-body-is-not-retried.md) | A retryable error from a layer ended `try_run` if the body returned `anyhow::Error` | fixed |
| [cancelled-feed-stays-at-cut-off-node](cancelled-feed-stays-at-cut-off-node.md) | A reader that cancelled `next` within a second never left a silent node | fixed |
| [changes-hold-outruns-reader](changes-hold-outruns-reader.md) | The hold of `changes --hold` went on while its reader hung behind a pipe | fixed |
| [cursor-survives-disk-rollback](cursor-survives-disk-rollback.md) | After all disks are put back, or in a clone, a device can go on from a cursor of the other history | fixed |
| [enclosing-destroy-keeps-cursors](enclosing-destroy-keeps-cursors.md) | After `destroy` of an enclosing store, the devices of a store within it kept the destroyed records | fixed |
| [cursor-passes-foreign-import](cursor-passes-foreign-import.md) | After an import of another cluster's export, `changes` accepted an older cursor of this cluster | fixed |
| [nested-import-refuses-fresh-cursors](nested-import-refuses-fresh-cursors.md) | After an import of a nested store alone, fresh cursors of the store around it got `SyncAfresh` | fixed |
| [recount-passes-import](recount-passes-import.md) | A `recount` that went on through an export and an import of its store set wrong counters | fixed |
| [cancelled-long-tag-leaks-snapshot](cancelled-long-tag-leaks-snapshot.md) | Transactions with the tag `ledgerline:long` that were cancelled during their first read left snapshots behind, until no more could be taken for a minute | fixed |
| [cursor-survives-failover](cursor-survives-failover.md) | A device went on from a cursor that a failover had dropped, and a query missed a record | fixed |
| [detached-site-deposed-later](detached-site-deposed-later.md) | A detached standby had become a cluster of its own | fixed |
| [dropped-commit-resolved-as-committed](dropped-commit-resolved-as-committed.md) | A site that had rejoined and become the primary again found a dropped commit in its old logs, and acknowledged it | fixed |
| [early-client-hangs-after-attach](early-client-hangs-after-attach.md) | A client of the new cluster took the primary's generation for an old one, and got no more answers | fixed |
| [failover-drops-while-primary-answers](failover-drops-while-primary-answers.md) | A failover had a running primary hand over, and then dropped its last commits | fixed |
| [failover-misses-leapt-versions](failover-misses-leapt-versions.md) | A primary had leapt beyond the versions that a failover named as dropped, so a lost commit was reported to be at both sites | fixed |
| [feed-bare-version-other-history](feed-bare-version-other-history.md) | A feed that goes on from a bare version can join two histories | fixed |
| [forced-failover-serves-nobody](forced-failover-serves-nobody.md) | After `failover --force` past a lost witness, the new primary served nobody, and `status` called it healthy | fixed |
| [full-standby-never-recovers](full-standby-never-recovers.md) | A standby whose disks were at their reserve moved no shard to new nodes, and took no clear | fixed |
| [half-imported-store-answers](half-imported-store-answers.md) | After a killed import, syncs and queries left out records that the store had | fixed |
| [late-create-revives-snapshots](late-create-revives-snapshots.md) | A node that woke from a pause made snapshots again that had been read and deleted | fixed |
| [late-release-removes-new-hold](late-release-removes-new-hold.md) | A node that woke from a pause carried out an old release, and so removed a newer hold | fixed |
| [long-tag-outlives-program](long-tag-outlives-program.md) | A program that used the tag `ledgerline:long` left its snapshot behind for a minute | fixed |
| [neglected-read-blocks-snapshot](neglected-read-blocks-snapshot.md) | One read of a snapshot that was polled once and kept made all others hang | fixed |
| [old-primary-outranks-successor](old-primary-outranks-successor.md) | A replaced primary came back with a higher epoch, stopped its successor and took its clients | fixed |
| [paired-feed-misses-rollback](paired-feed-misses-rollback.md) | In a cluster that had ever had a standby, a feed went on from a position of a lost history | fixed |
| [query-misses-concurrent-save](query-misses-concurrent-save.md) | A transaction committed on a query's empty result, although an older release had meanwhile saved a matching record | fixed |
| [readdress-escapes-witness](readdress-escapes-witness.md) | After `readdress` of the primary, the witness allowed a failover, and both sites served for good | fixed |
| [refused-failover-stops-primary](refused-failover-stops-primary.md) | A failover that the witness refused had already made the primary hand over, so no site served | fixed |
| [reindex-drops-newer-fields](reindex-drops-newer-fields.md) | `reindex` rewrote records without the fields that its release's decoder skips | fixed |
| [remote-commit-not-at-standby](remote-commit-not-at-standby.md) | After the primary's disks had gone back, the standby's higher version passed for progress, and a commit was said to be at both sites | fixed |
| [restarted-feed-drops-held-changes](restarted-feed-drops-held-changes.md) | Running `changes --hold NAME` again without `--after` skipped all that the hold had kept | fixed |
| [retry-loop-applies-twice](retry-loop-applies-twice.md) | A client that was cut off for 50 s with a commit in flight made one payment twice | fixed |
| [revocation-misses-standby](revocation-misses-standby.md) | A revocation was confirmed although the standby did not have it | fixed |
| [seeded-standby-wrong-tenants](seeded-standby-wrong-tenants.md) | A standby that was seeded while a tenant changed went on enforcing a table that it did not have | fixed |
| [reseeded-site-serves-revoked-tenant](reseeded-site-serves-revoked-tenant.md) | As a site ended its seeding or caught up, a revoked tenant read the new rows there | fixed |
| [seeding-backup-keeps-stale-tenants](seeding-backup-keeps-stale-tenants.md) | If a tenant changed during a seeding, that site's backup kept its old table of tenants | fixed |
| [restore-shows-former-owners-rows](restore-shows-former-owners-rows.md) | A restore of an earlier version into a new cluster showed a prefix's new owner the former one's rows | fixed |
| [refusal-outlives-grant](refusal-outlives-grant.md) | A client that had been refused still was, just after `tenant set` | fixed |
| [other-sites-file-misleads-tenant](other-sites-file-misleads-tenant.md) | With the file of a site that is not the primary, a valid tenant was refused, and a revoked one only waited | fixed |
| [small-store-query-misses](small-store-query-misses.md) | A query missed a record in a store of 21 notes | fixed |
| [standby-commit-misses-conflict](standby-commit-misses-conflict.md) | A standby took a commit that had only conflict ranges, although a key that it read had changed | fixed |
| [standby-failback-applies-twice](standby-failback-applies-twice.md) | A forced return to an old primary revived a dropped commit, which its client then made again | fixed |
| [standby-feeds-ignore-witness](standby-feeds-ignore-witness.md) | A feed at a replaced primary ran 13 s beyond the last version kept | fixed |
| [standby-frozen-primary-answers](standby-frozen-primary-answers.md) | A primary that was frozen through a failover answered on waking, despite a witness | fixed |
| [standby-misses-disk-rollback](standby-misses-disk-rollback.md) | After all the primary's disks had gone back, a standby could follow on, and mix two histories | fixed |
| [standby-two-primaries-on-heal](standby-two-primaries-on-heal.md) | A link that healed during a failover let both sites serve, despite a witness | fixed |
| [switchover-forgets-commit](switchover-forgets-commit.md) | A commit in doubt from before a standby was seeded had an unknown outcome after a switchover, seconds later | fixed |
| [switchover-leaves-no-hold](switchover-leaves-no-hold.md) | An old primary that went down right after a switchover had to be seeded again after 80 s | fixed |
| [switchover-trusts-stale-lag](switchover-trusts-stale-lag.md) | A switchover just after the link had failed stopped the primary, and no site served | fixed |
| [sync-cursor-misses-restore](sync-cursor-misses-restore.md) | The guide's example missed a record if a restore came between two pages of a sync | fixed |
| [system-priority-passes-witness](system-priority-passes-witness.md) | Without TLS, a replaced primary gave stale reads to any client with the system priority, without end | fixed |
| [tenant-misses-restore-notice](tenant-misses-restore-notice.md) | A running tenant never heard of an import into keys that it was granted afterwards | fixed |
| [transaction-spans-attach](transaction-spans-attach.md) | A transaction read at an empty cluster, which was then attached, and committed at the primary | fixed |
| [unversioned-index-misses-records](unversioned-index-misses-records.md) | A query on an index without a version could succeed and miss records | fixed |
| [write-off-erases-standbys-copy](write-off-erases-standbys-copy.md) | A write-off at the primary was shipped as a clear, and erased the last copy of those rows | fixed |
| [client-outlives-undone-run](client-outlives-undone-run.md) | A client of a run that was undone is refused, and told to restart | fixed |
| [erased-clone-takes-logs](erased-clone-takes-logs.md) | A node that runs on a copy of a running node's folder is kept free of roles and shards | fixed |
| [one-copied-folder-ends-cluster](one-copied-folder-ends-cluster.md) | From cluster version 12, a folder from a copy that has run is kept out | fixed |
| [retired-coordinators-revive](retired-coordinators-revive.md) | Retired coordinators and one old disk brought back an earlier state. A start with an empty coordinator now needs an operator's word | fixed |
| [three-old-logs-lose-silently](three-old-logs-lose-silently.md) | A commit of the last two seconds before a power cut is lost without notice, if all three logs that had it come back with old disks | no fix is possible |
| [misdialled-seed-stays](misdialled-seed-stays.md) | A new node whose seeds' names led to itself for a moment never joined | fixed |
| [abandoned-restore-serves-half](abandoned-restore-serves-half.md) | `restore --abandon` unlocked keys that were half written | fixed |
| [expire-from-breaks-restore](expire-from-breaks-restore.md) | An expiry with `--from`, or at another cluster, could delete the files of a running restore. It still can if the restore may not write to the backup's store | partly fixed |
| [attach-overwrites-commit](attach-overwrites-commit.md) | A commit at a cluster just as it was attached as a standby was overwritten | fixed |
| [full-restore-breaks-recent-feeds](full-restore-breaks-recent-feeds.md) | A reader that was away for some seconds could not resume across a restore of all keys | fixed |
| [server-waits-under-restore-lock](server-waits-under-restore-lock.md) | A server whose logs had lost an entry waited for a restore's end before it copied afresh | fixed |
| [import-from-other-site-erases](import-from-other-site-erases.md) | `import --overwrite` from the cluster's other site erased the rows that it was to copy | fixed |
| [backup-has-half-import](backup-has-half-import.md) | If an import died before an upgrade was finalized, all later versions of a backup had its keys half written | fixed |
| [was-dropped-forgets-leap](was-dropped-forgets-leap.md) | `was_dropped` missed versions to which a lost primary had leapt, once its successor had a new standby and leapt past them | fixed |
| [failover-forgets-gap](failover-forgets-gap.md) | A failover just after a leap forgot the versions that it had passed | fixed |
| [forced-failover-undoes-revocation](forced-failover-undoes-revocation.md) | `failover --force` undid a confirmed revocation | fixed |
| [backup-lacks-suspended-tenants](backup-lacks-suspended-tenants.md) | A backup stored no table of tenants while they were suspended | fixed |
| [large-commit-waits-for-itself](large-commit-waits-for-itself.md) | At a busy proxy, a tenant's large commit waited for its own bytes | fixed |
| [stopped-sites-position-skips](stopped-sites-position-skips.md) | A position from a stopped standby that was attached again made a feed at the primary skip commits | fixed |
| [forced-failover-ends-feeds](forced-failover-ends-feeds.md) | With any tenant, `failover --force` ended all change feeds | fixed |
| [attach-keeps-suspension](attach-keeps-suspension.md) | After an interrupted `attach`, a switchover locked all tenants out | fixed |
| [failover-drops-stopped-sites-commits](failover-drops-stopped-sites-commits.md) | A plain failover dropped the last commits of a site that answered, if that was stopped during a switchover | fixed |
| [feeds-fall-behind-own-tenant](feeds-fall-behind-own-tenant.md) | The feeds of a tenant with a `--rate` fell behind its own commits | fixed |
| [unheard-detach-undoes-revocation](unheard-detach-undoes-revocation.md) | Without a witness, a plain failover at a standby that has never heard of its detachment undoes later revocations | partly fixed |
| [attach-forgets-witness](attach-forgets-witness.md) | A standby that was detached and attached again had no witness, so a failover could make two primaries | fixed |
| [refused-attach-disarms-failover](refused-attach-disarms-failover.md) | After a refused `attach`, a standby was called ready, but its witness refused every failover | fixed |
| [feeds-starve-their-tenant](feeds-starve-their-tenant.md) | Several busy feeds kept their tenant's transactions from beginning | fixed |
| [commands-hang-at-detached-standby](commands-hang-at-detached-standby.md) | `backup` and `export` hung at a standby that got nothing | fixed |
| [other-sites-position-unchecked](other-sites-position-unchecked.md) | A feed's position from the other site was not checked against a rollback of all disks | fixed |
| [standby-cannot-repair](standby-cannot-repair.md) | A standby that hears nothing from its primary repairs shards only once it is stopped | partly fixed |
| [remote-durability-hangs](remote-durability-hangs.md) | Commits that wait for both sites do so from a failover until a standby is seeded | open |
| [clone-takes-over-backup](clone-takes-over-backup.md) | A clone that runs while its original is off takes over the backup, and the original's stops | open |
| [expire-deletes-too-much](expire-deletes-too-much.md) | In an earlier release's backup, `expire --from --keep` takes a leap of the versions for time, if the clock jumped as far at that moment | open |
| [backup-manifest-rollback](backup-manifest-rollback.md) | An old manifest that is put back is noticed only with the backup's own cluster | open |
| [feeds-see-half-restored-keys](feeds-see-half-restored-keys.md) | A feed or a watch passes the lock of a restore or an import, and shows its keys half written | fixed |
| [import-hides-dropped-commits](import-hides-dropped-commits.md) | After a failover during an import, a feed at the old primary showed no dropped commit | fixed |
| [long-restore-ends-held-feeds](long-restore-ends-held-feeds.md) | A restore that outlasts the limit of a hold breaks that of a reader that keeps up, and one of over 256 MiB ends its feed | partly fixed |
| [backup-launders-half-written-store](backup-launders-half-written-store.md) | A half-written store answers queries once its backup is restored into another cluster or prefix | fixed |
| [import-lock-not-mirrored](import-lock-not-mirrored.md) | Local reads at a standby saw keys half imported, and so did all reads after a failover during an import | fixed |
| [new-attach-spoils-old-backup](new-attach-spoils-old-backup.md) | `attach` let nodes of the last release back up half-seeded rows | fixed |
| [rollback-leaves-import-locked](rollback-leaves-import-locked.md) | A standby that went back a release during an import kept its keys locked for good | fixed |
| [over-size-cannot-clear](over-size-cannot-clear.md) | A tenant over its size could not clear for minutes after a large commit | fixed |
| [rate-expires-snapshot](rate-expires-snapshot.md) | A tenant's long scan stopped all its transactions, and ended its own snapshot | fixed |
| [swap-waits-behind-payloads](swap-waits-behind-payloads.md) | With narrow links from the controller's node and a dead coordinator, commits stopped for 11 to 18 s | open |
| [failover-refuses-import](failover-refuses-import.md) | After a failover to a site whose upgrade is not finalized, `import` is refused until the lost site is detached | fixed |
| [linked-segment-needs-room](linked-segment-needs-room.md) | With under 64 MiB free, a log whose segments had second hard links could not reuse them, and writes stopped | fixed |
| [symlinked-log-is-ignored](symlinked-log-is-ignored.md) | A log's file that was replaced by a symbolic link passed `check`, and the next start did not find it | fixed |
| [renamed-back-log-stops-start](renamed-back-log-stops-start.md) | A log's file that was renamed within its folder, and back, under a running node kept that node from starting | fixed |
| [deleted-files-lost-on-stop](deleted-files-lost-on-stop.md) | Files that are deleted under a running node are lost if it crashes within three seconds, or if its whole folder is emptied | partly fixed |
| [backlog-blames-log](backlog-blames-log.md) | When the load filled the links of several proxies, a sound log could be blamed, which cost a recovery | fixed |
| [switchover-breaks-export](switchover-breaks-export.md) | After a switchover, an unfinished export could not go on, and was to be removed | partly fixed |
| [rebuilt-primary-fails-waiting-clients](rebuilt-primary-fails-waiting-clients.md) | Another cluster at a lost primary's addresses failed the clients that waited for the failover | fixed |
| [detach-before-upgrade-locks-tenants-out](detach-before-upgrade-locks-tenants-out.md) | A standby that a primary of protocol 11 seeded again kept its tenants suspended | fixed |
| [refounded-witness-makes-two-primaries](refounded-witness-makes-two-primaries.md) | A witness that had lost its disks confirmed a replaced primary | fixed |
| [stranger-takes-snapshots](stranger-takes-snapshots.md) | At a stopped site, a name that was never a tenant could take snapshots | fixed |
| [check-blames-young-snapshot](check-blames-young-snapshot.md) | `check` blamed the disks for a snapshot that a stalled standby had not saved yet | fixed |
| [self-stopped-backup-omits-commits](self-stopped-backup-omits-commits.md) | The backup of a detached standby that had stopped by itself restored times whose commits it lacked | fixed |
| [refounded-witness-allows-failover](refounded-witness-allows-failover.md) | A witness that had lost all its disks allowed a failover that dropped more than `--max-lag` | fixed |
| [recovery-keeps-grown-timeout](recovery-keeps-grown-timeout.md) | After earlier stalls, two bad machines could stop commits for over ten seconds | fixed |
| [new-controller-forgets-flow](new-controller-forgets-flow.md) | Where all machines stall now and then, each stall of the controller could cost a recovery | fixed |
| [snapshot-saved-while-erased](snapshot-saved-while-erased.md) | A node kept a snapshot that had ended, until it restarted, if its store saved it again while it was erased | fixed |
| [import-then-rollback](import-then-rollback.md) | If all disks are put back within a minute of an import, a feed can later accept an undone version, and skip a commit | fixed |
| [unfinalized-failover-shows-half-import](unfinalized-failover-shows-half-import.md) | After a failover during an import, a standby whose upgrade is not finalized serves the keys half imported | fixed |
| [fenced-backup-hides-gap](fenced-backup-hides-gap.md) | The backup of a primary that its witness had fenced restored times at which the other site had served, without its commits | fixed |
| [new-import-stops-old-ages](new-import-stops-old-ages.md) | This release's `import` made a distributor of the last take a leap off twice, so snapshots outlasted their time | fixed |
| [imports-starve-readers](imports-starve-readers.md) | Beside imports that follow each other within seconds, a transaction that takes over 2.5 s can be too old on every attempt | open |
| [reseeded-site-not-suspended](reseeded-site-not-suspended.md) | At a site that was seeded again and took over, `force-recover` did not suspend the tenants | fixed |
| [stop-after-second-handover](stop-after-second-handover.md) | A plain `failover` at a former primary dropped the commits of a site that was stopped during a switchover, although that site answered | fixed |
| [feed-refuses-kept-position](feed-refuses-kept-position.md) | After a failover within an import, a running feed gets `TooFarBehind`, although its position is good | fixed |
| [restarted-standby-looks-unavailable](restarted-standby-looks-unavailable.md) | A standby that restarted while its primary was down served reads, but its metrics called it unavailable | fixed |
| [revived-run-is-hard-to-clear](revived-run-is-hard-to-clear.md) | Nodes of a revived run that are emptied one at a time stop again, and that run's clients only time out | fixed |
| [revived-run-erases-successors](revived-run-erases-successors.md) | Nodes that booted beside a revived run could read its shard map, and erase the cluster's data | fixed |
| [revived-run-refuses-successors](revived-run-refuses-successors.md) | A revived run's controller made the cluster's own coordinators exit, and went on serving old data | fixed |
| [check-misses-headers](check-misses-headers.md) | `check` passed a running store whose two headers were both damaged, and its next start set it aside as unknown | fixed |
| [check-passes-lost-snapshot](check-passes-lost-snapshot.md) | `check` passed a snapshot that no node had | fixed |
| [stand-ins-force-hung-log](stand-ins-force-hung-log.md) | A new controller kept giving a log to a machine whose disk hung, so commits did not resume after two failures | fixed |
| [refused-clone-takes-seat](refused-clone-takes-seat.md) | A node that was started by mistake on a copy of a coordinator's disk unseated that coordinator before it stopped | fixed |
| [check-trusts-open-snapshot](check-trusts-open-snapshot.md) | `check` passed a snapshot whose journal or checkpoints were damaged, if it had been read in the last 30 s | fixed |
| [moved-back-log-loses-commits](moved-back-log-loses-commits.md) | A log's file that was moved away under a running node, and later moved back, cost the commits since | fixed |
| [mending-adopts-foreign-store](mending-adopts-foreign-store.md) | A store without headers that replaced a running node's own was given its header | fixed |
| [slow-check-blinds-next](slow-check-blinds-next.md) | For seconds after a slow `check`, another passed a checkpoint that had been damaged meanwhile | fixed |
| [mending-deletes-intact-header](mending-deletes-intact-header.md) | A node without a free descriptor deleted an intact copy of its store's header | fixed |
| [erased-folder-counts](erased-folder-counts.md) | A running node whose folder had been emptied, moved or robbed of files still counted as a copy, so three in turn left no row after a power cut | fixed |
| [story-draws-seeds-of-one-side](story-draws-seeds-of-one-side.md) | A story of late nodes failed on 4 seeds of 57, by a fault of its own | fixed |
| [memory-given-back-late](memory-given-back-late.md) | After its budget fell, the engine could pass it by the buffers of a step of upkeep | fixed |
| [edit-refuses-restored-cursor](edit-refuses-restored-cursor.md) | A cursor from after an import gets `SyncAfresh` once its own record is saved again | fixed |
| [unseen-destroy-keeps-cursors](unseen-destroy-keeps-cursors.md) | A tenant's devices miss the `destroy` of an enclosing store that it may not read | fixed |
| [waits-outlast-readdress](waits-outlast-readdress.md) | At `readdress`, a running `changes` fell silent with no error. So did `replicated`, and a commit that waited for the standby | fixed |
| [client-returns-to-silent-node](client-returns-to-silent-node.md) | Beside one silent node, some feeds paused for many seconds, and some ended with `TooFarBehind` | fixed |
| [tenants-snapshot-sync-too-old](tenants-snapshot-sync-too-old.md) | A tenant's sync at its own unnamed snapshot failed with `TooOld` | fixed |
| [import-fails-unrelated-long-reads](import-fails-unrelated-long-reads.md) | During an import of any keys, a `ledgerline:long` transaction failed with an error that no loop retries | fixed |
| [revived-holds-pass-share](revived-holds-pass-share.md) | A tenant took more than its share of holds, by moving those that had been broken | fixed |
| [upgraded-tenants-feed-shows-import](upgraded-tenants-feed-shows-import.md) | A tenant's feed that had begun at nodes of protocol 11 showed half-imported keys | fixed |
| [query-starves-beside-old-saves](query-starves-beside-old-saves.md) | Beside saves by the layers of protocol 11, a transaction that queries and writes may never commit | fixed |
| [tenants-needless-sync-afresh](tenants-needless-sync-afresh.md) | A tenant's device can get `SyncAfresh` although nothing was destroyed | partly fixed |
| [dead-import-keeps-dead-holds](dead-import-keeps-dead-holds.md) | While an import is unfinished, a dead reader's hold is not broken, and `exclude` waits | open |
| [refused-run-leaves-hold](refused-run-leaves-hold.md) | A refused `changes --hold --after` left a hold | fixed |
| [until-ends-in-a-leap](until-ends-in-a-leap.md) | `changes --until` succeeded at a version that no feed can go on from | fixed |
| [refused-renewal-ends-snapshot](refused-renewal-ends-snapshot.md) | One refused renewal ended an unnamed snapshot | fixed |
| [snapshot-calls-ignore-timeout](snapshot-calls-ignore-timeout.md) | Calls about snapshots ignored the database's timeout | fixed |
| [until-breaks-own-hold](until-breaks-own-hold.md) | A run of `changes --hold --until` that outlasts `--hold-limit` fails with a broken hold | fixed |
| [restart-voids-restore-mark](restart-voids-restore-mark.md) | After a cold start, `expire` could delete a running restore's files | fixed |
| [imports-double-time](imports-double-time.md) | Beside repeated imports, snapshots, holds and the logs' changes lasted only half their time | fixed |
| [imports-stop-time](imports-stop-time.md) | After 64 leaps of the versions, ages stopped growing | fixed |
| [rollback-leap-too-short](rollback-leap-too-short.md) | If versions were ahead of twice the clock, as after a restore, disks that were put back could leap too little, and an undone cursor was accepted | fixed |
| [standby-backup-restores-early](standby-backup-restores-early.md) | From the backup of a standby that lagged, `restore --time` was early by that lag | fixed |
| [stopped-backup-looks-fresh](stopped-backup-looks-fresh.md) | A stopped site's backup seems fresh, and restores times whose commits only the primary has | fixed |
| [distant-standby-restores-late](distant-standby-restores-late.md) | From a standby that lagged until it failed over, `restore --time` had later commits | fixed |
| [failed-over-backup-hides-gap](failed-over-backup-hides-gap.md) | A replaced primary's backup restored times at which the other site had served, without its commits | fixed |
| [standby-backup-looks-fresh](standby-backup-looks-fresh.md) | At a standby that had stopped following, `backup status` called the backup fresh | fixed |
| [export-launders-half-written-store](export-launders-half-written-store.md) | A store that `restore --abandon --keep-partial` left half written answers queries once it is exported and imported elsewhere | fixed |
| [old-api-keeps-timeout](old-api-keeps-timeout.md) | Below API version 610, a timeout and a retry limit outlive `on_error` | not a bug |
| [snapshot-not-erased](snapshot-not-erased.md) | A node kept a snapshot that had ended, until it restarted | fixed |
| [upgrade-voids-replaced-votes](upgrade-voids-replaced-votes.md) | During an upgrade, a coordinator whose disk was replaced under 252a0406 had no whole vote, so two failures could stop commits | fixed |
| [copy-outlives-its-original](copy-outlives-its-original.md) | A node that had been taken for a copy got no shards although its original was gone for good | fixed |
| [restored-twin-votes-twice](restored-twin-votes-twice.md) | A coordinator and a replacement on a copy of its disk could both vote, if they had one address and could not see each other | fixed |
| [zone-margin-counts-substitute](zone-margin-counts-substitute.md) | While a coordinator had a new disk, `status` did not name a zone that had become vital | fixed |
| [flapping-node-blocks-new-coordinators](flapping-node-blocks-new-coordinators.md) | While some node restarts more often than once a second, a dead coordinator is not replaced | fixed |
| [replaced-node-votes-twice](replaced-node-votes-twice.md) | A machine that hung was replaced under its name and then woke. Both voted, and a partition lost acknowledged commits | fixed |
| [old-disk-blamed-for-silent-machine](old-disk-blamed-for-silent-machine.md) | With one old disk and one machine gone, `status` called a folder one of another run, and never named the machine | fixed |
| [approximate-size-misleads](approximate-size-misleads.md) | A loader that commits at an approximate size of 5 MB, half of the limit, got 2101 | fixed |
| [c-api-system-keys-read-empty](c-api-system-keys-read-empty.md) | FoundationDB's configuration, coordinators and time keeper read as empty, with no error | fixed |
| [denied-probe-taken-for-answer](denied-probe-taken-for-answer.md) | `\xff\xff/status/json` told a tenant that no coordinator could be reached | fixed |
| [drained-shown-as-down](drained-shown-as-down.md) | The console showed a machine that had been drained and stopped as down | fixed |
| [lock-is-ignored](lock-is-ignored.md) | The transaction with which FoundationDB's tools lock a database was acknowledged, and locked nothing | fixed |
| [mapped-range-spoils-commit](mapped-range-spoils-commit.md) | A mapped range that met the transaction's own versionstamped value gave 1036, and so did the commit | fixed |
| [own-read-starts-clock](own-read-starts-clock.md) | A slow transaction that read back only its own writes failed with 1007 at every attempt | fixed |
| [shell-buffers-range](shell-buffers-range.md) | The shell held a whole range in memory before it printed any, and overran its timeout | fixed |
| [shell-line-ends](shell-line-ends.md) | The shell took a lone carriage return for a space, and refused a script with a byte order mark | fixed |
| [write-during-on-error-survives](write-during-on-error-survives.md) | A write between the call of `on_error` and its end became part of the retry | fixed |
| [bad-length-wedges-connection](bad-length-wedges-connection.md) | Without TLS, a few flipped bits left a cluster unavailable for over a minute after its network was mended | fixed |
| [forgotten-commit-lands-later](forgotten-commit-lands-later.md) | A commit whose read version was set in the future can land after it has ended as unknown | fixed |
| [rebooted-machine-stays-empty](rebooted-machine-stays-empty.md) | A machine that returned during its repair got no data for ten minutes | fixed |
| [short-restart-moves-all-data](short-restart-moves-all-data.md) | A node that was back after 17 of its 20 s lost all its shards while it caught up | fixed |
| [available-without-a-copy](available-without-a-copy.md) | Without a controller, a node called the cluster available although all owners of a shard were down | fixed |
| [exclude-trusts-stale-map](exclude-trusts-stale-map.md) | A machine was called safe to remove, and became an owner a moment later | fixed |
| [fallback-keeper-is-hidden](fallback-keeper-is-hidden.md) | A node of the pipeline class kept the only copy of some rows, and was called safe to remove | fixed |
| [force-recover-gives-up-live-machines](force-recover-gives-up-live-machines.md) | `force-recover` declared running machines lost, and so aborted its own recovery again and again | fixed |
| [fresh-cursor-refused-after-import](fresh-cursor-refused-after-import.md) | A paged sync could never finish | fixed |
| [full-disks-count-as-available](full-disks-count-as-available.md) | While full disks refused every write, `status` succeeded and the metric said that commits could | fixed |
| [new-package-ends-nodes](new-package-ends-nodes.md) | After a package had replaced the program, all nodes exited at a `readdress` | fixed |
| [old-cursor-passes-import](old-cursor-passes-import.md) | A new cluster accepted a cursor that its import had undone | fixed |
| [read-out-hides-dropped-commits](read-out-hides-dropped-commits.md) | After `history read-out`, the logs no longer printed the commits that the forced recovery had dropped | fixed |
| [readdress-splits-cluster](readdress-splits-cluster.md) | A `readdress` that missed most seeds left two histories, neither of which could serve, and could not be run again | fixed |
| [release-of-named-hold-does-nothing](release-of-named-hold-does-nothing.md) | `changes --hold NAME --release` succeeded without releasing anything | fixed |
| [salvage-keeps-older-rows](salvage-keeps-older-rows.md) | Loading an older store first kept its values, and left out the newer | fixed |
| [snapshot-begins-inside-restore](snapshot-begins-inside-restore.md) | A coordinator that was cut off made a snapshot in the middle of a restore, and its export had 0 of 3,000 rows | fixed |
| [margin-leaves-snapshots-out](margin-leaves-snapshots-out.md) | `failures_survivable` can allow the loss of a snapshot's last copy, and the fault harness then fails | fixed |
| [snapshot-copies-not-repaired](snapshot-copies-not-repaired.md) | A snapshot's lost or damaged copies are not made up. `status` was healthy meanwhile, and `check` did not read them | partly fixed |
| [sync-misses-end-of-import](sync-misses-end-of-import.md) | A device that synced through an import stayed empty for good | fixed |
| [unwritable-coordinator-blocks-restart](unwritable-coordinator-blocks-restart.md) | After a power cut, one coordinator that could not write its disk kept the cluster down | fixed |
| [log-copy-slows-two-logs](log-copy-slows-two-logs.md) | On a narrow network, copying a retired log could get two sound logs replaced as slow | fixed |
| [short-queues-break-a-link](short-queues-break-a-link.md) | Beside overloaded resolvers, a sound link was taken for broken on one seed in 400 | partly fixed |
| [backup-hides-commits-after-failover](backup-hides-commits-after-failover.md) | After a failover during an import, the standby's backup could restore none of the rows that were committed before the next import | fixed |
| [destroy-breaks-released-programs](destroy-breaks-released-programs.md) | A scan that covers a store fails as unreadable in the transaction that destroys it, and the `audit` of 252a0406 calls a destroyed store inconsistent | fixed |
| [mixed-primary-serves-stale](mixed-primary-serves-stale.md) | A half-upgraded primary gave stale reads after a failover that its witness had allowed | fixed |
| [new-client-misses-failover](new-client-misses-failover.md) | A new client never found the new primary, if the old one had come back from a power cut without a controller | fixed |
| [switchover-forgets-forced-recovery](switchover-forgets-forced-recovery.md) | After `force-recover` and a later switchover, a sync cursor from the dropped history is accepted | fixed |
| [until-moves-hold-past-reader](until-moves-hold-past-reader.md) | A job that reads `changes --hold --until` and dies can lose what it had buffered | fixed |
| [upgrade-stops-standby](upgrade-stops-standby.md) | A standby whose sequencer ran the new release, the old and the new again said falsely that the primary had lost commits | fixed |
| [deleted-rows-stall-scans](deleted-rows-stall-scans.md) | Scans of a range whose rows were all deleted held up other clients for 40 s | fixed |
| [bom-in-certificate-or-key](bom-in-certificate-or-key.md) | A certificate or a backup's key with a byte order mark was refused | fixed |
| [handshakes-feed-recoveries](handshakes-feed-recoveries.md) | With TLS, many clients that started at once caused recoveries in a sound cluster | fixed |
| [overload-looks-like-broken-link](overload-looks-like-broken-link.md) | A link that lost one SYN was taken for broken, which cost a recovery | fixed |
| [proxy-deaf-to-large-packets](proxy-deaf-to-large-packets.md) | A wrong MTU on one proxy's machine stopped commits, while `status` was healthy | fixed |
| [redials-keep-cluster-down](redials-keep-cluster-down.md) | After a restart with TLS, the handshakes of 2,000 clients kept the nodes too busy to serve | fixed |
| [restore-exits-zero-without-restoring](restore-exits-zero-without-restoring.md) | After an interrupted `restore --overwrite`, the next only reported the first one's end and succeeded, even if the keys had been cleared and the backup had moved on | fixed |
| [standby-backup-refuses-listed-version](standby-backup-refuses-listed-version.md) | If a standby's snapshot fell within an unfinished import, `restore` refused versions that `verify` listed | fixed |
| [unfinalized-sites](unfinalized-sites.md) | Four things failed between upgrading a site and finalizing both | fixed |
| [restore-ends-open-feed](restore-ends-open-feed.md) | A feed that was open, without a hold, during a restore of all keys might never resume | fixed |
| [shrunk-values-fill-disk](shrunk-values-fill-disk.md) | Commits can stay refused although half of each disk is garbage | fixed |
| [snapshots-take-all-descriptors](snapshots-take-all-descriptors.md) | Readers of snapshots can use up the nodes' open files, which stops the cluster | fixed |
| [undialling-proxies-blame-logs](undialling-proxies-blame-logs.md) | Proxies that could not dial got sound logs blamed, and the cluster recovered every 2 s | fixed |
| [failover-shows-half-import](failover-shows-half-import.md) | A standby's backup restored half-imported keys, if its store was down from before an import until after a failover within it | fixed |
| [forced-flush-takes-last-room](forced-flush-takes-last-room.md) | A store that was behind with its flushes when the disk became short could fill it, and then not even write a clear | fixed |
| [idle-pause-counts-as-late](idle-pause-counts-as-late.md) | After a large commit on a narrow network, a sound log was replaced as slow | partly fixed |
| [low-rate-scan-stalls-tenant](low-rate-scan-stalls-tenant.md) | At 300 kB a second, one reply of a snapshot's scan held up its tenant's transactions for over four seconds | fixed |
| [stray-view-strands-client](stray-view-strands-client.md) | In a cluster with a standby, a client that first meets a node with another run's folder gets error 6000 even after that folder is emptied | fixed |
| [reindex-resyncs](reindex-resyncs.md) | Adding an index made every device sync every record again | fixed |
| [releases-share-a-number](releases-share-a-number.md) | Four releases were all 0.1.0 | fixed |
| [second-page-is-empty](second-page-is-empty.md) | A query whose bounds were of the wrong type silently found nothing | fixed |
| [one-older-save-stops-queries](one-older-save-stops-queries.md) | One save by an application's previous release failed all queries of a new index | fixed |
