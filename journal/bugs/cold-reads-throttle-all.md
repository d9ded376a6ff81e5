# cold-reads-throttle-all

**As it stands:** fixed. Refused reads slow the cluster only if the disk has a standing queue, to which several clients contribute. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** One client sent bursts of bulk scans of an empty range. A hundred other users went from 995 commits a second to 180, with no node over 14% busy, and `status` blamed the disks.

**Cause.** Any refusal by the quota was reported as a backlog of 200 ms. Slowing the others never removed it, so the limiter sank to its least rate.

**Fix.** `storage/reads/mod.rs:reserve_cold` reports a refusal only if some read has been waiting at every moment of the last 80 ms, and a quarter of the quota is held apart from the largest client.
Going by the wait alone would not do: one client's two thirds are a real queue too.

**A sibling.** The least age of a saturated server's reads is a backlog too. One client saturated three servers with estimates, and sent a few reads at a version 2 s old: on a busy machine, users who only wrote fell to 64% for a while, and with the fix to 82%.
Now refused reads do not count, nor do reads that all came from one client with a client's certificate. Two such clients can still do it, while nobody else reads.
The story is `old_versions_that_one_client_asks_for_are_not_taken_for_a_wait`.

**Tests.** `a_client_over_its_share_of_cold_reads_slows_nobody_else`, with real processes, failed before, and now has 1,003 and then 993 commits a second.
The story `a_client_beyond_its_share_of_cold_reads_slows_nobody` is the same in the simulator. The earlier floods scanned rows that were in memory.

**Cost.** A cluster whose disks are overrun by one client alone no longer paces that client's read versions. Its reads are refused, and it backs off.
With TLS, a sole client that saturates storage's processors is paced only by the queueing delay, and by its own limit on reads in flight. Not measured.

**Second reader.** One client kept 3,000 scans under way, and sent 4,000 to 6,000 commits a second with read versions 3 s old. Another kept 68% to 92% of its commits, on a loaded machine. Two hostile clients together were not tried.
