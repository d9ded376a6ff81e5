# read-errors-stop-commits

**As it stands:** open. It loses nothing. It takes failing reads on so many machines that fewer than three are left, which is beyond the promise of progress.

**How it showed.** `keys_whose_operations_wait_are_never_read_wrongly` heals every disk if a commit is stuck for 10 s, and nobody had said why one would be. Its trace shows the same chain on each of four seeds.

1. Storage's reads fail for 2 s, and it reports a disk error (`storage/shared.rs`).
2. A node's report has one `disk_error`, for its log, its storage and its coordinator alike (`node/report.rs`).
3. The controller begins a recovery, because a log's node "cannot use its disk" (`controller/upkeep.rs`), although that log writes as ever.
4. The recovery seals the logs, and then gives no log to a node with a disk error (`controller/placement.rs`). So it waits "for three machines that are up and can write their disks".

So the stall is not in the deferred keys. The cluster gives up a working pipeline for one that it cannot place, and goes on once no read has failed for 5 s.

**What would fix it.** A report that tells the log's own error from the others. Those should only rank a node last, and begin a recovery only if that finds a better place.

**Test.** `commits_go_on_while_only_reads_of_the_disks_fail`, which is expected to fail.
