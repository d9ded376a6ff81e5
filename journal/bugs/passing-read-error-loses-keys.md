# passing-read-error-loses-keys

**As it stands:** fixed. A quarantined store gives nothing up for a read error alone, unless another replica has read it. Since [last-copy-given-up](last-copy-given-up.md) it does not wait for such a key either, and the ten minutes below are gone. The bug came with the fix of [bad-sector](bad-sector.md), and was in no release.

**How it showed.** With real processes, reads of value files failed with EIO on all three replicas for eight seconds, during which a key was added to. That key was gone for good, and the cluster stayed unavailable after a restart too.
When the tables failed instead, no store opened again until the nodes were restarted. Had the shard map been on other servers, the logs would have been trimmed past those stores meanwhile.

**Cause.** A read that failed for a fifth of a second, on a disk that still took writes, counted as a failed checksum. Quarantine itself loses nothing. But a quarantined store drops a key whose value an atomic operation cannot read,
and one that is corrupt at opening is never tried again, and holds back no log. Both are right only for damage that cannot pass.

**Fix.** Only the live store takes a bad sector for damage. In quarantine it is a disk error, so opening is tried every second, and the server's inventory holds the trim point meanwhile.
[`unreadable.rs`](../../crates/storage/src/unreadable.rs) gives a key up once another replica has read it. That keeps three replicas with different bad sectors repairing each other.

**Tests.** Four stories in `failing_reads.rs`, `a_bad_sector_in_quarantine_is_no_damage_since_it_may_pass`, and the mutants `disk-unreadable-key-given-up` and `disk-unopened-store-holds-nothing`.
The model's damage never healed, and its errors that healed were never taken for damage.

**Cost.** If no replica can read a key that is added to, their other shards wait until one can, as in 3cd6cf4. If all three sectors are bad for good, that is for ever.
While a bad sector keeps a quarantined store from opening, its node counts as no copy, and the logs grow until it has been rebuilt or replaced.

**Found by a second reader.** The first fix only put the loss off: after ten minutes of errors all three replicas gave the key up, and the cluster stayed unavailable when the disks had healed.
Now the ten minutes begin again whenever another replica refuses the key as overloaded, which is how a failed read shows, or there is no read version, or a server that does not hold the map cannot read it.
`a_key_that_no_replica_can_read_for_long_is_not_lost` and `keys_that_no_replica_can_read_for_long_are_not_lost_while_the_map_waits_too` failed before.
Four more stories found nothing: twelve restarts of all nodes during the errors, errors that come and go every 10 ms, errors that return while stores are rebuilt, and stores that cannot be opened for eleven minutes and across a restart. All this was in the simulator only.
