# bad-sector

**As it stands:** fixed in storage and the engine.

## Storage and the engine

**How it showed.** Three replicas each had one row in a sector that answers EIO. Status said healthy, no log had a line about it, and an atomic add to those rows stopped all three for good.

**Cause.** Only a failed checksum counted as damage. Any other failed read was retried in silence, by the applier for ever.

**Fix.** [`sectors.rs`](../../crates/engine/src/rocks/sectors.rs). A read that fails four times, while the disk writes and reads back a file of its own in between, is `Corrupt`, so the store is quarantined and rebuilt. That goes for
gets, scans, opening, the collector, and a table that a compaction could not read. Other failed reads are logged, and are reported as a disk error once they have gone on for two seconds.

**Tests.** `crates/engine/tests/bad_sectors.rs`, whose four tests of bad sectors failed before, and `a_disk_whose_reads_keep_failing_is_reported_until_it_heals`. With real processes, the three replicas now repaired each other.
The simulator's I/O errors failed everything at once, and healed.

**Cost.** A read that meets a bad sector takes four attempts and a fifth of a second more. A disk that fails most reads at random may have its store rebuilt needlessly.
