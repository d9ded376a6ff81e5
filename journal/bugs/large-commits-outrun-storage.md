# large-commits-outrun-storage

**As it stands:** partly fixed. Many writers of large commits could keep storage seconds behind for as long as they wrote, so that no read was served, which breaks G14. No answer was wrong.
Now they are stopped after about two seconds. If in that time they get in more than storage applies in ten, reads still wait that long.

**How it showed.** On real processes, beside ten writers of 9.9 MB through six proxies, a client had no read for 16.6 s in one run, and 11.0 s in another ([payloads-pass-budget](payloads-pass-budget.md)).
In a new run on four cores, replicas fell up to 13 s behind, and `status` said so all along, while the large commits went on.

**Cause.** A backlog slows only read versions, and each proxy always gives out fifty a second. That is far more than storage can take of commits of megabytes. Those were refused only if one client made most of them,
and spaced out only beside small commits, to one a second at each proxy.

**Fix.** [`bulk_gate.rs`](../../crates/server/src/pacing/bulk_gate.rs). From a backlog of 250 ms, which is storage a little over a second behind, a proxy refuses commits of over 64 kB as overloaded. A mutation counts as 256 bytes more.
That lasts until the backlog is down to the usual 40 ms. The backlog may have another cause, so after 4 s a trickle passes: 1 MB a second in the cluster, and at each proxy one commit in 8 s at least.
While a disk is nearly full the gate is open, since only clears commit then.

**First tries.** The stories first had storage that takes 2 MB a second, and then 4, with 7 offered. Reads still waited for over 10 s, also once the trickle no longer began at once.
A replica that is itself slow leaves its log as slow about once a second, and so probably receives up to 2 MB twice each time. That was left as it is, and is part of what stays open.

**Tests.** `reads_go_on_beside_large_commits_that_outrun_storage` and its twin for commits of 100 kB failed before. They offer 15 MB a second to storage that takes 10. Reads now wait for 3 to 7 s at worst.
`reads_go_on_beside_large_commits_that_are_ten_times_too_many_for_storage` is expected to fail.

On real processes, with a proxy frozen for 8 s, the longest wait for a read was 0.4 to 1.0 s in three runs with the fix, 0.6 to 5.1 s in four with an earlier form of it, and 1.1 to 6.5 s in four without. None reached 10 s. About as many large commits were served.

A load of 500 MB by `bench bulk`, into an empty cluster of seven nodes, took 9.9 and 10.2 s, and 9.6 and 9.8 s before.

**Cost.** No format or message changes. Bulky commits are refused, and must be sent again, in any serious backlog, also one that they have not caused. That includes a load into an empty cluster which is ahead of the spreading of its shards.

**What a full fix needs.** A proxy learns of the backlog only once storage is a second behind. To stop sooner, it would have to know how many bytes storage has yet to apply, which no message tells it.
