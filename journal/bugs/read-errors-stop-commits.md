# read-errors-stop-commits

**As it stands:** fixed. Storage's disk error keeps a node from being a log only while three other machines have none.

**How it showed.** `keys_whose_operations_wait_are_never_read_wrongly` heals every disk if a commit is stuck for 10 s, and nobody had said why one would be.
Of six traced seeds, one had such stalls, two of them, each when reads began to fail just after all nodes had restarted.

1. Storage cannot open its store, or its reads fail for 2 s, so it reports a disk error.
2. A node's report has one `disk_error`, for its log, its storage and its coordinator alike (`node/report.rs`).
3. The restart needs a recovery, which gives no log to a node with a disk error (`controller/placement.rs`), although that log could write. So it waits "for three machines that are up and can write their disks".

It goes on 5 s after the last failed read. The deferred keys have no part in it.

**Wrong guess.** The same error also begins a recovery when nothing has restarted, and that was first taken for the stall. But such a recovery waits before it seals the logs, so commits go on, although `status` calls the cluster unavailable.

**Fix.** A report says whether its error is only that of storage. Such a node is last in line as a log, and gets or keeps that role only if fewer than three machines are without an error (`Roster::log_disk_error`).

**Test.** `commits_resume_after_a_restart_although_reads_of_the_disks_fail` failed before.
