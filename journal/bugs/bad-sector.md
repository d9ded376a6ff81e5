# bad-sector

**As it stands:** fixed, in storage and the engine, and in logs and twin files. What is left of it is [a known issue](../../docs/known-issues.md).

## Storage and the engine

**How it showed.** Three replicas each had one row in a sector that answers EIO. Status said healthy, no log had a line about it, and an atomic add to those rows stopped all three for good.

**Cause.** Only a failed checksum counted as damage. Any other failed read was retried in silence, by the applier for ever.

**Fix.** [`sectors.rs`](../../crates/engine/src/volume/sectors.rs). A read that fails four times, while the disk writes and reads back a file of its own in between, is `Corrupt`, so the store is quarantined and rebuilt. That goes for
gets, scans, opening, the collector, and a table that a compaction could not read. Other failed reads are logged, and are reported as a disk error once they have gone on for two seconds.

**Tests.** `crates/engine/tests/bad_sectors.rs`, whose four tests of bad sectors failed before, and `a_disk_whose_reads_keep_failing_is_reported_until_it_heals`. With real processes, the three replicas now repaired each other.
The simulator's I/O errors failed everything at once, and healed.

**Cost.** A read that meets a bad sector takes four attempts and a fifth of a second more. A disk that fails most reads at random may have its store rebuilt needlessly.

**Found by a second reader.** Errors that passed [lost keys for good](passing-read-error-loses-keys.md), if all replicas had them at once.

## In logs and twin files

**How it showed.** After a restart of all machines, one unreadable block of one log segment kept that log loading for ever, and the recovery waited for it. One in the older copy of `register` or `identity` made the node exit.

**Fix** (`host/src/bad_sectors.rs`). At a node's start, a block that fails ten times while the same disk takes a write in between counts as damaged, just as one that fails its checksum. With over 64 in a file, or if the writes fail too, the node waits as before:
an error that passes, on all machines at once, must not lose commits. A read of another block would prove less than a write, since it may come from the kernel's cache.

**Tests.** `an_unreadable_sector_in_a_log_keeps_no_cluster_down` and `an_unreadable_twin_keeps_no_cluster_down` failed before, and all three cases now pass on real processes. `only_a_block_that_keeps_failing_on_a_disk_that_works_is_given_up` guards the other side.

**Cost.** Ten syncs and failed reads for each bad block, at a start.

**Found by a second reader.** A disk that took writes and failed every read passed for one with bad sectors. When all machines' disks did so for 20 s after a power cut, every node gave up both copies of its small files, and
the cluster never came back: status advised `init`. The test write is now read back. It goes around the kernel's cache, so the read comes from the device.
`disks_that_all_take_writes_and_fail_reads_for_a_while_lose_nothing` failed before. The simulator's failing disks had failed reads and writes alike.
