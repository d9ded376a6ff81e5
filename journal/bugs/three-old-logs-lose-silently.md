# three-old-logs-lose-silently

**As it stands:** no fix is possible. A commit of the last two seconds before a power cut is lost without notice, if all three logs that had it come back with old disks. No node has a trace of it.

**How it showed.** An independent test on real processes froze one log, committed, cut the power, and put back the disks of the other three.

**Why no recovery can notice.** Take two histories. In one, the commit is synced on three logs and confirmed, the power fails, and those three disks go back to just before it. In the other, the power fails just before it.
Every disk then has the same bytes in both. The cluster must go on in the second, and so it does in the first. Only a sync on a fourth machine before each confirmation would tell them apart, and four old disks would defeat that.

**What has narrowed it.** Each storage node now notes its position every two seconds: see [recovery-outruns-stores](recovery-outruns-stores.md). Before, only the engine did, five to ten seconds late.

**Test.** `a_commit_outlives_old_disks_on_all_its_logs` is expected to fail.
