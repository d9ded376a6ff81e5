# check-misses-journal-damage

**As it stands:** fixed. `check` passed each of three stores with a damaged journal, and after a restart no row could be read.

**Found by** an independent test of storage.

**Cause.** A digest read values and runs. The journal and the checkpoint are read only by a start, and so is the list of files.

**Fix.** `scan_stored`, which every digest uses, first checks those. A running store has all that a journal or checkpoint holds in memory, so it replaces a damaged one by a flush, and logs that. To report the damage would have closed the store, and turned damage on three replicas into a loss at once.

**Cost.** The check reads up to 256 MiB, so it takes at most a thirtieth of a thread's time. Digests in between rest on the last check, which is then some seconds old at most.

**Left.** `check` does not read snapshots. A store with no room for the flush refuses digests.

**Test.** `crates/engine/tests/running_damage.rs` overwrites, empties and removes each kind of file.
