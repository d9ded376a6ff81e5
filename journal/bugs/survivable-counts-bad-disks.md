# survivable-counts-bad-disks

**As it stands:** fixed. Such a machine counts as no voter, no copy and no place for a log. One that is only full still votes and keeps its copies.

**How it showed.** One disk of five took 3 s a write, or was below its reserve. Status said 2, and after two more failures nothing committed.

**Cause.** Only a disk *error* was looked at, which takes a write of 15 s. And once a node has lost its log, it may write nothing by which to judge it.

**Fix.** Every node writes one block every three seconds (`node/disk_test.rs`), and reports the median of the last three times, or a quarter of the latest if that is more. `redundancy.rs` leaves out a node whose test
fails, or takes 250 ms more than the failure timeout. Status calls it `BAD DISK`. The test moves no role. While full disks refuse commits, no failure is survivable.

**An option that lost.** The log's `recurring_write` needs no new field. But it says nothing of a spare, and is a minute out of date both ways. It stands in for a node that runs 3cd6cf4, which [the controller makes write](old-nodes-counted.md).

**Tests.** In `sim/src/staged/incidents/margins.rs`: `failures_that_status_calls_survivable_*` and `a_spare_machine_with_a_bad_disk_does_not_count`, which covers `vital_zones` too.
The storms' disk troubles always passed, so nothing was ever lost beside one on status's word. Some runs now end with that (`sim/src/dares.rs`).
With the mutants `status-counts-bad-disks` and `status-counts-full-disks` applied together, 9 of the first 200 seeds fail there.

**Cost.** A sync of 4 kB every three seconds on each node, a file `disk-test` in its folder, and a field in protocol version 10. A disk that goes bad is still counted for up to five seconds.

**Why no system can close those five seconds.** A disk shows that it has gone bad only when it is used. Until the next write is overdue, a run in which it has gone bad and one in which it has not give every process the same inputs,
as in [dead-machine-counted](dead-machine-counted.md). Only the time can be chosen, and it is paid for in syncs beside the log's. A disk that has gone bad since its last test is one of the failures that the margin allows for.

**Found by a second reader.** The search for bad sectors made a file of the same name, `disk-test`, while this test had it open. By reading, two creations at once could fail a node's start. That file is now `sector-test`; there is no test of it.
The fault harness passed on a loaded host.

**Found by a random seed.** The limit for a disk grew with the failure timeout. So for a minute after three machines had stalled, a disk that took 2 s, or had hung for 8 s, still counted, and the two failures that status allowed stopped commits.
The limit is now 750 ms at most. `a_bad_disk_does_not_count_although_the_timeout_has_grown` failed before. A cluster whose disks are all that slow is now called degraded, whatever its `--failure-timeout`.
